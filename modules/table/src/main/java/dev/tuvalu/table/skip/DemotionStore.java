package dev.tuvalu.table.skip;

import static dev.tuvalu.table.skip.WordList.RECORD_HEADER;

import dev.tuvalu.table.memory.TableAllocator;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The demotions of one table, which other threads read at the version of their rows.
 *
 * <p>Before the writer changes any record of a step, it links their old values to a chain. A reader takes the chain's end before it
 * reads its rows, and corrects its record from the later links. Only readers keep earlier links reachable. A reader waits only
 * while the writer changes a record of a segment with the same lock.
 */
public final class DemotionStore {
    public static final long[] NO_DEMOTIONS = {};

    /** Few users have more demotions. */
    private static final int MIN_WIDTH = 2;
    /** More locks would not stay in the writer's cache. */
    private static final int MAX_LOCKS = 32;

    private static final class Link {
        final long version;

        /** A list of the records before the step of {@code version}, or null if a segment was replaced. */
        final long @Nullable [] oldRecords;

        volatile @Nullable Link next;

        Link(long version, long @Nullable [] oldRecords) {
            this.version = version;
            this.oldRecords = oldRecords;
        }
    }

    /** One read. It must be started before its version is determined. */
    public final class Read {
        private final Link start = publishedLink;

        private Read() {}

        /** Returns a user's demotions at {@code version}, or null if a segment has been replaced since the start. */
        public long @Nullable [] findDemotions(long userHash, long version) {
            long[] current = readCurrent(userHash);
            for (Link link = start.next; link != null; link = link.next) {
                long[] records = link.oldRecords;
                if (records == null) {
                    return null;
                }
                for (int offset = 0; link.version > version && offset < records.length; ) {
                    int end = offset + RECORD_HEADER + (int) records[offset + 1];
                    if (records[offset] == userHash) {
                        return Arrays.copyOfRange(records, offset + RECORD_HEADER, end);
                    }
                    offset = end;
                }
            }
            return current;
        }
    }

    private final RecordMaps segments;
    private final StampedLock[] locks;
    private final RecordPrefetcher prefetcher;
    private final WordList oldRecords = new WordList();
    private final long[] record = new long[SkipHistory.MAX_DEMOTIONS];

    private Link lastLink = new Link(0, null);

    /** No later link belongs to a version that the table had published when this was set. */
    private volatile Link publishedLink = lastLink;

    DemotionStore(int segmentCount, TableAllocator allocator) {
        segments = new RecordMaps(segmentCount, allocator, MIN_WIDTH);
        locks = new StampedLock[Math.min(segmentCount, MAX_LOCKS)];
        Arrays.setAll(locks, _ -> new StampedLock());
        prefetcher = new RecordPrefetcher(segments);
    }

    /** Safe on any thread. */
    public Read startRead() {
        return new Read();
    }

    /** Must follow the publication of each version. */
    public void publishChanges() {
        publishedLink = lastLink;
    }

    RecordMap selectSegment(long hashOrNumber) {
        return segments.selectMap(hashOrNumber);
    }

    /** Writes those of a step's {@code records} whose keys are selected. */
    void applyRecords(long version, WordList records, LongPredicate isSelected) {
        long[] words = records.getWords();
        oldRecords.clear();
        for (int offset = 0, index = 0; offset < records.getSize(); offset = records.findNextRecord(offset), index++) {
            int length = readStoredRecord(records, offset, index);
            if (isSelected.test(words[offset])) {
                oldRecords.addRecord(words[offset], record, length);
            }
        }
        if (oldRecords.getSize() == 0) {
            return;
        }
        addLink(new Link(version, Arrays.copyOf(oldRecords.getWords(), oldRecords.getSize())));
        for (int offset = 0; offset < records.getSize(); offset = records.findNextRecord(offset)) {
            long key = words[offset];
            if (isSelected.test(key)) {
                StampedLock lock = selectLock(key);
                long stamp = lock.writeLock();
                try {
                    records.writeRecord(offset, segments);
                } finally {
                    lock.unlockWrite(stamp);
                }
            }
        }
    }

    /** Adds those of {@code records} that differ from the stored ones to {@code target}. */
    void selectChangedRecords(WordList records, WordList target) {
        long[] words = records.getWords();
        for (int offset = 0, index = 0; offset < records.getSize(); offset = records.findNextRecord(offset), index++) {
            int length = readStoredRecord(records, offset, index);
            if (!Arrays.equals(record, 0, length, words, offset + RECORD_HEADER, records.findNextRecord(offset))) {
                target.copyRecord(records, offset);
            }
        }
    }

    /** Runs a {@code change} of one segment that no link describes, and fails the reads that overlap with it. */
    void replaceSegment(int number, Runnable change) {
        addLink(new Link(0, null));
        long stamp = selectLock(number).writeLock();
        try {
            change.run();
        } finally {
            selectLock(number).unlockWrite(stamp);
        }
    }

    /** Loads {@link #record} for the key of the record number {@code index}, which is at {@code offset}. Call it for all records in their order. */
    private int readStoredRecord(WordList records, int offset, int index) {
        if (index % RecordPrefetcher.BATCH_SIZE == 0) {
            prefetcher.prefetchRecords(records, offset);
        }
        long key = records.getWords()[offset];
        int slot = prefetcher.findSlot(key, index);
        return segments.getBlock(key).readRecord(slot, record);
    }

    private void addLink(Link link) {
        lastLink.next = link;
        lastLink = link;
    }

    private StampedLock selectLock(long hash) {
        return locks[(int) hash & (locks.length - 1)];
    }

    private long[] readCurrent(long userHash) {
        StampedLock lock = selectLock(userHash);
        long stamp = lock.tryOptimisticRead();
        RecordBlock block = segments.getBlock(userHash);
        // A freed block stays mapped, so reading it is harmless, but the fields of two blocks must not be mixed.
        long[] demotions = lock.validate(stamp) ? readRecord(block, userHash) : NO_DEMOTIONS;
        if (!lock.validate(stamp)) {
            stamp = lock.readLock();
            try {
                demotions = readRecord(segments.getBlock(userHash), userHash);
            } finally {
                lock.unlockRead(stamp);
            }
        }
        return demotions;
    }

    private static long[] readRecord(RecordBlock block, long userHash) {
        int slot = block.findSlot(userHash);
        if (slot == RecordBlock.NO_SLOT) {
            return NO_DEMOTIONS;
        }
        var tags = new long[block.width()];
        return Arrays.copyOf(tags, block.readRecord(slot, tags));
    }
}
