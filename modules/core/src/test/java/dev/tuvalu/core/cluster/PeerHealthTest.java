package dev.tuvalu.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
    private static final long STEP_MILLIS = 50;

    private final PeerHealth<Integer> health = new PeerHealth<>(Duration.ofMillis(20));
    private long nowMillis = -7_000;

    @Test
    void quarantinesOutlierAfterAboutOneSecond() {
        runFor(2_000, 2, 2, 2);
        assertThat(runFor(600, 2, 100, 2)).isEmpty();
        assertThat(runFor(600, 2, 100, 2)).containsExactly(1);
    }

    @Test
    void ignoresEquallySlowPeersAndSmallDifferences() {
        assertThat(runFor(5_000, 300, 200, 250)).isEmpty();
        assertThat(runFor(5_000, 1, 20, 1)).isEmpty();
    }

    @Test
    void releasesPeerAfterProbationThatDoubles() {
        assertThat(runFor(30_000, 2, 100)).containsExactly(1);
        assertThat(runFor(15_000, 2, 2)).containsExactly(1);
        assertThat(runFor(2_000, 2, 2)).isEmpty();
        runFor(2_000, 2, 100);
        assertThat(runFor(30_000, 2, 2)).containsExactly(1);
        assertThat(runFor(2_000, 2, 2)).isEmpty();
    }

    @Test
    void quarantinesAtMostAThirdWorstFirst() {
        assertThat(runFor(3_000, 2, 100, 2, 300, 2)).containsExactly(3);
    }

    @Test
    void outlierReplacesPeerOnProbation() {
        runFor(2_000, 100, 2, 2);
        runFor(3_000, 2, 2, 2);
        assertThat(runFor(1_500, 2, 2, 100)).containsExactly(2);
    }

    @Test
    void neverQuarantinesTheOnlyPeer() {
        assertThat(runFor(3_000, 500)).isEmpty();
    }

    private Set<Integer> runFor(long durationMillis, long... delayMillis) {
        List<Integer> group = IntStream.range(0, delayMillis.length).boxed().toList();
        Set<Integer> quarantined = Set.of();
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += STEP_MILLIS) {
            group.forEach(peer -> health.recordDelay(peer, delayMillis[peer] * 1_000_000, nowMillis * 1_000_000));
            quarantined = health.updateSlowPeers(group, nowMillis * 1_000_000);
        }
        return quarantined;
    }

    @Test
    void busyPeerMustBeFarSlowerThanTheIdleOneThatItReplaced() {
        runFor(2_000, 100, 2);
        assertThat(runFor(8_000, 2, 40)).containsExactly(0);
        assertThat(runFor(1_500, 2, 100)).containsExactly(1);
    }
}
