package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BookKeeperClientStats;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.stats.StatsLogger;
import org.junit.jupiter.api.Test;

class SlowBookieDetectorTest {
    private static final List<BookieId> BOOKIES =
            Stream.of("a", "b", "c", "d", "e", "f").map(BookieId::parse).toList();
    private static final long NO_RESPONSE = -1;

    private long nowNanos;
    private final SlowBookieDetector detector = new SlowBookieDetector(() -> nowNanos);

    @Test
    void findsASlowDiskWhoseProbesAreFast() {
        assertThat(runForTwoSeconds(2, 100, 3)).containsExactly(BOOKIES.get(1));
    }

    @Test
    void findsADiskThatCompletesNoAppend() {
        assertThat(runForTwoSeconds(2, 3, NO_RESPONSE)).containsExactly(BOOKIES.get(2));
    }

    @Test
    void findsNothingWhenAllUsedDisksAreSlowAndTheIdleBookiesLookFast() {
        assertThat(runForTwoSeconds(100, 120, 110)).isEmpty();
    }

    /** Appends to the first bookies with the given latencies, and probes all of them in 1 ms. */
    private Set<BookieId> runForTwoSeconds(long... appendMillis) {
        Set<BookieId> slowBookies = Set.of();
        for (int round = 0; round < 8; round++) {
            for (int index = 0; index < appendMillis.length; index++) {
                StatsLogger stats = detector.createStatsLogger()
                        .scope(BookKeeperClientStats.CHANNEL_SCOPE)
                        .scopeLabel(
                                BookKeeperClientStats.BOOKIE_LABEL,
                                BOOKIES.get(index).getId());
                stats.getCounter(BookKeeperClientStats.ADD_OP_OUTSTANDING).inc();
                if (appendMillis[index] != NO_RESPONSE) {
                    stats.getOpStatsLogger(BookKeeperClientStats.CHANNEL_ADD_OP)
                            .registerSuccessfulEvent(appendMillis[index], TimeUnit.MILLISECONDS);
                }
            }
            BOOKIES.forEach(bookie -> detector.recordProbe(bookie, TimeUnit.MILLISECONDS.toNanos(1)));
            nowNanos += TimeUnit.MILLISECONDS.toNanos(250);
            slowBookies = detector.updateSlowBookies(BOOKIES);
        }
        return slowBookies;
    }
}
