package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnAddressTest {
    @Test
    void acceptsANameOfThisMachine() {
        assertThat(OwnAddress.findError("localhost", /* mustBeLocal= */ true)).isEmpty();
    }

    /** The address is reserved for documentation, and a literal needs no lookup. */
    @Test
    void acceptsAnotherMachinesAddressOnlyForANodeThatListensOnAllAddresses() {
        assertThat(OwnAddress.findError("192.0.2.1", /* mustBeLocal= */ true))
                .get()
                .asString()
                .contains("does not have");
        assertThat(OwnAddress.findError("192.0.2.1", /* mustBeLocal= */ false)).isEmpty();
    }
}
