package dev.tuvalu.storage.disk;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.function.LongPredicate;
import org.apache.bookkeeper.bookie.EntryLogMetadata;

/**
 * The ledgers of a closed entry log. BookKeeper compacts by usage alone, so a long-lived ledger would keep the entries of
 * deleted ones in its file indefinitely. Such a file therefore reports a low usage, at most three rollover intervals after the first
 * deletion. By then, most files have been deleted whole.
 */
final class ExpiringLogMetadata extends EntryLogMetadata {
    /** Below the threshold of a minor compaction, and above the usage of the files that free the most space. */
    private static final double EXPIRED_USAGE = 0.15;

    private final Stopwatch sinceCreation;
    private final Duration rolloverInterval;
    private Duration expiryDelay;
    private boolean isChecked;

    ExpiringLogMetadata(EntryLogMetadata stored, Duration fileAge, Duration rolloverInterval, Stopwatch sinceCreation) {
        super(stored.getEntryLogId());
        stored.getLedgersMap().forEach(this::addLedgerSize);
        this.sinceCreation = sinceCreation;
        this.rolloverInterval = rolloverInterval;
        // A deletion that the first check finds may be one interval older than the file's last write.
        this.expiryDelay = rolloverInterval.multipliedBy(2).minus(fileAge);
    }

    @Override
    public void removeLedgerIf(LongPredicate isDeleted) {
        if (isChecked && remainingSize == totalSize) {
            expiryDelay = sinceCreation.elapsed().plus(rolloverInterval.multipliedBy(3));
        }
        isChecked = true;
        super.removeLedgerIf(isDeleted);
    }

    @Override
    public double getUsage() {
        boolean isExpired = remainingSize < totalSize && sinceCreation.elapsed().compareTo(expiryDelay) >= 0;
        return isExpired ? Math.min(EXPIRED_USAGE, super.getUsage()) : super.getUsage();
    }
}
