package dev.tuvalu.storage.disk;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import org.apache.bookkeeper.bookie.EntryLogMetadata;

/**
 * The ledgers of a closed entry log. BookKeeper compacts by usage alone, so a long-lived ledger would keep the entries of
 * deleted ones in its file indefinitely. After a delay, a file with any such entry therefore reports a low usage.
 */
final class ExpiringLogMetadata extends EntryLogMetadata {
    /** Below the threshold of a minor compaction, and above the usage of the files that free the most space. */
    private static final double EXPIRED_USAGE = 0.15;

    private final Stopwatch sinceCreation = Stopwatch.createStarted();
    private final Duration expiryDelay;

    ExpiringLogMetadata(EntryLogMetadata stored, Duration expiryDelay) {
        super(stored.getEntryLogId());
        stored.getLedgersMap().forEach(this::addLedgerSize);
        this.expiryDelay = expiryDelay;
    }

    @Override
    public double getUsage() {
        boolean isExpired = remainingSize < totalSize && sinceCreation.elapsed().compareTo(expiryDelay) >= 0;
        return isExpired ? Math.min(EXPIRED_USAGE, super.getUsage()) : super.getUsage();
    }
}
