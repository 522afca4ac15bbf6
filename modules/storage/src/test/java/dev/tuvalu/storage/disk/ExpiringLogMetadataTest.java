package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import org.apache.bookkeeper.bookie.EntryLogMetadata;
import org.junit.jupiter.api.Test;

/** The rollover interval is 5 minutes, and the file has ten ledgers of equal size. */
class ExpiringLogMetadataTest {
    private static final double MINOR_COMPACTION_THRESHOLD = 0.2;

    private long minutes;

    @Test
    void fileExpiresThreeIntervalsAfterItsFirstDeletion() {
        ExpiringLogMetadata metadata = createMetadata(Duration.ZERO);
        metadata.removeLedgerIf(_ -> false);
        minutes = 100;
        metadata.removeLedgerIf(ledgerId -> ledgerId == 0);
        minutes = 114;
        metadata.removeLedgerIf(ledgerId -> ledgerId == 1);
        assertThat(metadata.getUsage()).isEqualTo(0.8);

        minutes = 115;

        assertThat(metadata.getUsage()).isLessThan(MINOR_COMPACTION_THRESHOLD);
    }

    @Test
    void deletionBeforeTheFirstCheckExpiresTheFileTwoIntervalsAfterItsLastWrite() {
        ExpiringLogMetadata metadata = createMetadata(Duration.ofMinutes(7));
        metadata.removeLedgerIf(ledgerId -> ledgerId == 0);
        minutes = 2;
        metadata.removeLedgerIf(_ -> false);
        assertThat(metadata.getUsage()).isEqualTo(0.9);

        minutes = 3;

        assertThat(metadata.getUsage()).isLessThan(MINOR_COMPACTION_THRESHOLD);
    }

    private ExpiringLogMetadata createMetadata(Duration fileAge) {
        var stored = new EntryLogMetadata(1);
        for (int ledgerId = 0; ledgerId < 10; ledgerId++) {
            stored.addLedgerSize(ledgerId, 100);
        }
        return new ExpiringLogMetadata(stored, fileAge, Duration.ofMinutes(5), Stopwatch.createStarted(new Ticker() {
            @Override
            public long read() {
                return Duration.ofMinutes(minutes).toNanos();
            }
        }));
    }
}
