package dev.tuvalu.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PortRangesTest {
    /** No other test uses these ports. */
    private static final int FIRST_PORT = 29_000;

    @Test
    void rangeIsReservedBeforeAnyOfItsNodesListens() throws IOException {
        assertThat(PortRanges.reserveBasePort(FIRST_PORT, 1)).isEqualTo(FIRST_PORT);

        assertThatIOException()
                .isThrownBy(() -> PortRanges.reserveBasePort(FIRST_PORT, 1))
                .withMessage("No 200 consecutive ports from 29000 are free");
    }
}
