package dev.tuvalu.log;

import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;

/** Pure functions on a log's list of ledgers. */
final class LedgerLists {
    private LedgerLists() {}

    static boolean isOpen(LogLedger ledger) {
        return ledger.getState() == LogLedger.State.OPEN;
    }

    /** Returns the index of the oldest open ledger, or the ledger count when all are closed. */
    static int findFirstOpen(LogMetadata metadata) {
        int index = metadata.getLedgersCount();
        while (index > 0 && isOpen(metadata.getLedgers(index - 1))) {
            index--;
        }
        return index;
    }

    static boolean isSealed(LogMetadata metadata) {
        return findFirstOpen(metadata) == metadata.getLedgersCount();
    }

    /** Returns the offset after the entries that the list records; exact when no open ledger has entries. */
    static long getRecordedEnd(LogMetadata metadata) {
        return metadata.getStartOffset()
                + metadata.getLedgersList().stream()
                        .mapToLong(LogLedger::getEntryCount)
                        .sum();
    }

    static LogMetadata addOpenLedger(LogMetadata metadata, long ledgerId) {
        return metadata.toBuilder()
                .addLedgers(LogLedger.newBuilder().setLedgerId(ledgerId))
                .build();
    }

    static LogMetadata replaceLedger(LogMetadata metadata, int index, LogLedger ledger) {
        return metadata.toBuilder().setLedgers(index, ledger).build();
    }

    /** Records a recovery. An empty ledger is omitted, so that repeated takeovers do not lengthen the list. */
    static LogMetadata recordRecovery(LogMetadata metadata, int index, long entryCount) {
        if (entryCount == 0) {
            return metadata.toBuilder().removeLedgers(index).build();
        }
        // Recovery does not report a size, so the preceding ledger supplies the mean entry size.
        LogLedger sample = metadata.getLedgers(Math.max(0, index - 1));
        long byteCount = entryCount * (sample.getByteCount() / Math.max(1, sample.getEntryCount()));
        return replaceLedger(
                metadata,
                index,
                metadata.getLedgers(index).toBuilder()
                        .setState(LogLedger.State.RECOVERED)
                        .setEntryCount(entryCount)
                        .setByteCount(byteCount)
                        .build());
    }

    /** Returns the number of leading closed ledgers whose entries all precede {@code offset}. */
    static int countLedgersBelow(LogMetadata metadata, long offset) {
        long end = metadata.getStartOffset();
        int count = 0;
        for (LogLedger ledger : metadata.getLedgersList()) {
            end += ledger.getEntryCount();
            if (isOpen(ledger) || end > offset) {
                break;
            }
            count++;
        }
        return count;
    }

    static LogMetadata removeLeadingLedgers(LogMetadata metadata, int count) {
        LogMetadata.Builder builder = metadata.toBuilder();
        for (int index = 0; index < count; index++) {
            builder.setStartOffset(
                    builder.getStartOffset() + builder.getLedgers(0).getEntryCount());
            builder.removeLedgers(0);
        }
        return builder.build();
    }

    /** Estimates the bytes from {@code fromOffset}, assuming entries of equal size within a ledger. */
    static long estimateBytes(LogMetadata metadata, long fromOffset) {
        long end = metadata.getStartOffset();
        long byteCount = 0;
        for (LogLedger ledger : metadata.getLedgersList()) {
            end += ledger.getEntryCount();
            long includedCount = Math.min(ledger.getEntryCount(), end - fromOffset);
            if (includedCount > 0) {
                byteCount += ledger.getByteCount() * includedCount / ledger.getEntryCount();
            }
        }
        return byteCount;
    }
}
