package dev.tuvalu.monitoring;

import static dev.tuvalu.monitoring.SuspectedStorageNodes.RECOVERY_CHECK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SuspectedStorageNodesTest {
    private static final List<String> SLOW_NAMES = List.of("storage-0");

    private final SuspectedStorageNodes nodes = new SuspectedStorageNodes();

    @Test
    void ignoresIsolatedSlowChecks() {
        for (int check = 0; check < 10; check++) {
            nodes.recordCheck(check % 2 == 0 ? SLOW_NAMES : List.of());
            assertThat(nodes.listNames()).isEmpty();
        }
    }

    @Test
    void suspectsAnIntermittentlySlowNodeUntilItHasRecovered() {
        nodes.recordCheck(SLOW_NAMES);
        for (int check = 0; check < 3 * RECOVERY_CHECK_COUNT; check++) {
            nodes.recordCheck(check % RECOVERY_CHECK_COUNT == 0 ? SLOW_NAMES : List.of());
            assertThat(nodes.listNames()).isEqualTo(SLOW_NAMES);
        }

        nodes.recordCheck(List.of());

        assertThat(nodes.listNames()).isEmpty();
    }
}
