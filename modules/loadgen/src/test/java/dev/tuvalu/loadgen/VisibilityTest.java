package dev.tuvalu.loadgen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.loadgen.audit.Visibility;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class VisibilityTest {
    private final FakeCluster cluster = new FakeCluster();
    private final Visibility visibility = new Visibility(cluster);

    @Test
    void waitForAnUndoneTokenEndsOnceALaterBarrierIsReflected() {
        cluster.undoneTokens.add("undone");

        assertThat(visibility.waitForToken("undone", Duration.ZERO)).hasSize(2);
    }

    @Test
    void waitFailsIfNeitherTheTokenNorALaterBarrierIsReflected() {
        cluster.undoneTokens.add("undone");
        cluster.undoneTokens.add(cluster.createBarrier().join());

        assertThatThrownBy(() -> visibility.waitForToken("undone", Duration.ZERO))
                .hasMessageContaining("not visible on replica-");
    }
}
