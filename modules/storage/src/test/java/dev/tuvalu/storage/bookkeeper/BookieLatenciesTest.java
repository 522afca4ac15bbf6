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

class BookieLatenciesTest {
    private static final List<BookieId> BOOKIES =
            Stream.of("a", "b", "c", "d", "e", "f").map(BookieId::parse).toList();
    private static final long NO_RESPONSE = -1;

    private final BookieLatencies latencies = new BookieLatencies();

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

    @Test
    void burstsOnOneBookieAfterAnotherCauseNoRollover() {
        for (int burst = 0; burst < 30; burst++) {
            long[] appendMillis = {2, 2, 2};
            appendMillis[burst % 3] = 200;
            for (int seconds = 0; seconds < 4; seconds += 2) {
                runForTwoSeconds(appendMillis);
                assertThat(latencies.shouldRollOver(BOOKIES.subList(0, 3), 2)).isFalse();
            }
            runForTwoSeconds(2, 2, 2);
        }
    }

    @Test
    void ledgersLeaveABookieAfterTenLateSecondsAndReturnAfterItsProbation() {
        for (int seconds = 2; seconds <= 26; seconds += 2) {
            assertThat(runForTwoSeconds(2, seconds <= 10 ? 100 : 2, 2)).containsExactly(BOOKIES.get(1));
            assertThat(latencies.shouldRollOver(BOOKIES.subList(0, 3), 2)).isEqualTo(seconds >= 10 && seconds < 26);
        }
        for (int seconds = 0; seconds < 6; seconds += 2) {
            runForTwoSeconds(2, 2, 2);
        }
        assertThat(runForTwoSeconds(2, 2, 2)).isEmpty();
    }

    @Test
    void ledgerWithTwoLateBookiesRollsOverAtOnce() {
        runForTwoSeconds(100, 100, 2, 2, 2, 2);

        assertThat(latencies.shouldRollOver(BOOKIES.subList(0, 3), 2)).isTrue();
        assertThat(latencies.shouldRollOver(BOOKIES.subList(1, 4), 2)).isFalse();
    }

    @Test
    void ledgerThatWaitsForEveryBookieLeavesOneLateBookieAtOnce() {
        runForTwoSeconds(100, 2, 2, 2, 2, 2);

        assertThat(latencies.shouldRollOver(BOOKIES.subList(0, 3), 3)).isTrue();
        assertThat(latencies.shouldRollOver(BOOKIES.subList(1, 4), 3)).isFalse();
    }

    @Test
    void ignoresSmallDifferences() {
        assertThat(runForTwoSeconds(1, 20, 1)).isEmpty();
    }

    @Test
    void bookieThatAcknowledgesTheAppendsBeforeAProbeIsNotStalled() {
        long appendNanos = System.nanoTime();
        long probeAgeNanos = TimeUnit.SECONDS.toNanos(3);

        runForTwoSeconds(3_000, NO_RESPONSE);
        createStats(1).getOpStatsLogger(BookKeeperClientStats.CHANNEL_ADD_OP).registerFailedEvent(5, TimeUnit.SECONDS);

        assertThat(latencies.getStallNanos(BOOKIES.get(0), appendNanos - probeAgeNanos, appendNanos))
                .isNotPositive();
        assertThat(latencies.getStallNanos(BOOKIES.get(1), appendNanos - probeAgeNanos, appendNanos))
                .isEqualTo(probeAgeNanos);
    }

    private StatsLogger createStats(int bookieIndex) {
        return latencies
                .createStatsLogger()
                .scope(BookKeeperClientStats.CHANNEL_SCOPE)
                .scopeLabel(
                        BookKeeperClientStats.BOOKIE_LABEL,
                        BOOKIES.get(bookieIndex).getId());
    }

    /** Appends to the first bookies with the given latencies, and probes all of them in 1 ms. */
    private List<BookieId> runForTwoSeconds(long... appendMillis) {

        for (int round = 0; round < 8; round++) {
            for (int index = 0; index < appendMillis.length; index++) {
                StatsLogger stats = createStats(index);
                stats.getCounter(BookKeeperClientStats.ADD_OP_OUTSTANDING).inc();
                if (appendMillis[index] != NO_RESPONSE) {
                    stats.getOpStatsLogger(BookKeeperClientStats.CHANNEL_ADD_OP)
                            .registerSuccessfulEvent(appendMillis[index], TimeUnit.MILLISECONDS);
                }
            }
            BOOKIES.forEach(bookie -> latencies.recordDelay(bookie, 1e6));

            latencies.completeRound(Set.copyOf(BOOKIES));
        }
        return BOOKIES.stream().filter(latencies::isLate).toList();
    }
}
