package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.storage.proto.StorageStop;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UncertainLedgersTest {
    private static final long FIRST_NEW_LEDGER_ID = 4;
    private static final Map<Long, Long> LAST_ENTRY_IDS = Map.of(0L, 5L, 1L, 5L, 2L, 5L, 3L, 5L);

    /** A crash has left ledger 0 uncertain. */
    private final StorageStop stop = new UncertainLedgers(1).describeStop(LAST_ENTRY_IDS);

    @Test
    void cleanStopAddsNoLedger() {
        assertThat(listUncertainIds(stop, LAST_ENTRY_IDS)).containsExactly(0L);
    }

    @Test
    void onlyShortenedAndAbsentLedgersBecomeUncertain() {
        assertThat(listUncertainIds(stop, Map.of(0L, 5L, 1L, 4L, 3L, 5L))).containsExactly(0L, 1L, 2L);
    }

    @Test
    void stopOfAReleaseThatContinuedAfterFailedWritesCountsAsACrash() {
        StorageStop earlierStop =
                StorageStop.newBuilder().putAllLastEntryIds(LAST_ENTRY_IDS).build();

        assertThat(listUncertainIds(earlierStop, LAST_ENTRY_IDS)).containsExactly(0L, 1L, 2L, 3L);
    }

    private static List<Long> listUncertainIds(StorageStop stop, Map<Long, Long> lastEntryIds) {
        return LongStream.rangeClosed(0, FIRST_NEW_LEDGER_ID)
                .filter(UncertainLedgers.resumeAfter(stop, lastEntryIds, FIRST_NEW_LEDGER_ID)::containsLedger)
                .boxed()
                .toList();
    }
}
