package dev.tuvalu.snapshot.rollback;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.ReadEventsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.api.v1.TimeRange;
import dev.tuvalu.core.proto.EventEntry;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.snapshot.ShardTasks;
import dev.tuvalu.snapshot.ShardWriter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntToLongFunction;

/**
 * Reads the event logs from a rollback's base. It copies the entries that may have to be trained again to temporary files, collects the
 * deletions, and refuses the operations that a rollback could not repeat.
 */
final class RetainedEvents {
    /** {@code predecessors} covers the deletions that certainly precede the entry. */
    record CopiedEntry(long offset, long unixMillis, Token predecessors, int recordIndex) {}

    private static final class PartitionCopy {
        final RecordFile records;
        final List<CopiedEntry> entries = new ArrayList<>();
        long nextOffset;
        Token markedOffsets = Token.EMPTY;

        PartitionCopy(RecordFile records, long startOffset) {
            this.records = records;
            this.nextOffset = startOffset;
        }
    }

    private static final Duration MAX_CLOCK_LEAD = Duration.ofSeconds(5);

    private final ClusterHistory cluster;
    private final long rollbackId;
    private final TimeRange range;
    private final LoggedDeletions deletions;
    private final List<PartitionCopy> partitions = new ArrayList<>();

    /** That of this rollback, and those of the finished ones since its base. */
    private final List<TimeRange> undoneRanges = new CopyOnWriteArrayList<>();

    /** The beginnings of all restores are in one partition, so one thread at a time uses this. */
    private boolean hasReadOwnBeginning;

    private String observedToken = "";

    /** {@code closer} owns the files. */
    RetainedEvents(
            ClusterHistory cluster,
            long rollbackId,
            TimeRange range,
            LoggedDeletions deletions,
            long[] startOffsets,
            Closer closer)
            throws IOException {
        this.cluster = cluster;
        this.rollbackId = rollbackId;
        this.range = range;
        this.deletions = deletions;
        undoneRanges.add(range);
        for (long startOffset : startOffsets) {
            partitions.add(new PartitionCopy(closer.register(new RecordFile()), startOffset));
        }
    }

    /** Returns the offset of the first entry that was logged at or after {@code unixMillis}, or else {@code endOffset}. */
    static long findOffset(ClusterHistory cluster, int partition, long unixMillis, long endOffset) {
        long found = BinarySearch.findFirst(0, endOffset, startOffset -> {
            // Padding has no time, and counts as the next entry that has one.
            for (long offset = startOffset; offset < endOffset; ) {
                for (ByteString bytes : readEntries(cluster, partition, offset)) {
                    EventEntry entry = EventEntryCodec.parseEntry(bytes);
                    if (entry.getUnixMs() != 0 || entry.getBatchesCount() > 0) {
                        return entry.getUnixMs() >= unixMillis;
                    }
                    offset++;
                }
            }
            return true;
        });
        // Only the predecessor proves that no truncated entry has that time.
        checkArgument(
                found == 0
                        || EventEntryCodec.parseEntry(readEntries(cluster, partition, found - 1)
                                                .getFirst())
                                        .getUnixMs()
                                != 0,
                "An earlier release has logged the events around --to, without their times. Choose a later time");
        return found;
    }

    /** Returns once the log has an entry of {@code time} or later, so that a barrier covers all earlier ones. */
    static void waitUntilTime(ClusterHistory cluster, int partition, long endOffset, Instant time) {
        long offset = endOffset;
        for (long unixMillis = 0; unixMillis < time.toEpochMilli(); ) {
            List<ByteString> entries = readEntries(cluster, partition, offset);
            offset += entries.size();
            unixMillis = EventEntryCodec.parseEntry(entries.getLast()).getUnixMs();
            checkArgument(
                    unixMillis == 0 || time.toEpochMilli() - unixMillis < MAX_CLOCK_LEAD.toMillis(),
                    "--resume-at is %s, which is ahead of the ingest nodes' clock, %s",
                    time,
                    Instant.ofEpochMilli(unixMillis));
        }
    }

    /** Continues the copy up to each partition's end offset. */
    void copyEntries(IntToLongFunction getEndOffset) throws IOException {
        readPartitions(getEndOffset, /* copiesEntries= */ true);
    }

    /** Returns a barrier after {@code fencedToken}, all of whose deletions have been collected. Thread-safe. */
    synchronized String observeDeletions(String fencedToken) throws IOException {
        if (observedToken.equals(fencedToken)) {
            String barrier = cluster.createBarrier();
            readPartitions(Token.parse(barrier, "token")::getOffset, /* copiesEntries= */ false);
            observedToken = barrier;
        }
        return observedToken;
    }

    List<CopiedEntry> listGoodEntries(int partition) {
        return partitions.get(partition).entries.stream()
                .filter(entry -> undoneRanges.stream().noneMatch(undone -> contains(undone, entry.unixMillis())))
                .toList();
    }

    List<StoredBatch> readBatches(int partition, CopiedEntry entry) throws IOException {
        return EventEntryCodec.decodeEntry(partitions.get(partition).records.readRecord(entry.recordIndex()));
    }

    private void readPartitions(IntToLongFunction getEndOffset, boolean copiesEntries) throws IOException {
        ShardTasks.runForEachShard(partitions.size(), cluster.getMaxThreadCount(), partition -> {
            PartitionCopy copy = partitions.get(partition);
            long endOffset = getEndOffset.applyAsLong(partition);
            while (copy.nextOffset < endOffset) {
                List<ByteString> entries = readEntries(cluster, partition, copy.nextOffset);
                for (ByteString bytes :
                        entries.subList(0, (int) Math.min(entries.size(), endOffset - copy.nextOffset))) {
                    addEntry(partition, bytes, copiesEntries);
                    copy.nextOffset++;
                }
            }
        });
    }

    private void addEntry(int partition, ByteString bytes, boolean copiesEntry) throws IOException {
        PartitionCopy copy = partitions.get(partition);
        EventEntry entry = EventEntryCodec.parseEntry(bytes);
        checkArgument(!entry.getLost(), "\"tuvalu recover\" has replaced lost events since --to; choose a later time");
        boolean hasOriginalEvents = false;
        // A marker orders its whole entry.
        for (StoredBatch batch : entry.getBatchesList()) {
            hasOriginalEvents |= !batch.getLabels().isEmpty() && !batch.hasRetraining();
            if (batch.hasOrderingMarker()) {
                copy.markedOffsets = copy.markedOffsets.merge(
                        Token.ofOffsets(Longs.toArray(ControlRecords.listAfterOffsets(batch))));
            } else if (!ControlRecords.getRowOperation(batch).isEmpty()) {
                RowOperation operation = EventEntryCodec.decodeOperation(ControlRecords.getRowOperation(batch));
                addOperation(operation, Token.of(partition, copy.nextOffset + 1));
                if (copiesEntry && operation.getRestoreId() != rollbackId) {
                    checkReversible(operation, entry.getUnixMs());
                }
            }
        }
        if (copiesEntry && hasOriginalEvents && !contains(range, entry.getUnixMs())) {
            copy.entries.add(new CopiedEntry(
                    copy.nextOffset,
                    entry.getUnixMs(),
                    copy.markedOffsets.merge(Token.of(partition, copy.nextOffset)),
                    copy.records.getCount()));
            copy.records.addRecord(bytes);
        }
    }

    private void addOperation(RowOperation operation, Token token) {
        deletions.addKeys(operation.getAnnouncedKeys(), token);
        deletions.addKeys(operation.getDeletedKeys(), token);
        if (operation.getRestorePhase() == RestorePhase.RESTORE_PHASE_BEGIN) {
            if (hasReadOwnBeginning) {
                throw ShardWriter.createSupersessionError();
            }
            hasReadOwnBeginning = operation.getRestoreId() == rollbackId;
        }
    }

    private void checkReversible(RowOperation operation, long unixMillis) {
        Instant time = Instant.ofEpochMilli(unixMillis);
        if (operation.hasRollback() && operation.getRestorePhase() == RestorePhase.RESTORE_PHASE_FINISH) {
            long startMillis = operation.getRollback().getStartUnixMs();
            checkArgument(
                    startMillis >= range.getStartUnixMs(),
                    "The rollback that finished at %s has undone events from %s, which the model had at --to. Choose a --to that is"
                            + " not between those times",
                    time,
                    Instant.ofEpochMilli(startMillis));
            undoneRanges.add(operation.getRollback());
        }
        checkArgument(
                operation.getRestoreId() == 0 || operation.hasRollback(),
                "A restore ran at %s, and a rollback cannot cross it. Choose a later --to, or restore a snapshot",
                time);
        checkArgument(
                !operation.hasWrittenRows() || contains(range, unixMillis),
                "An import ran at %s, and a rollback cannot repeat it. Choose a later --to, or a later --resume-at to undo it",
                time);
    }

    private static boolean contains(TimeRange range, long unixMillis) {
        return range.getStartUnixMs() <= unixMillis && unixMillis < range.getEndUnixMs();
    }

    private static List<ByteString> readEntries(ClusterHistory cluster, int partition, long offset) {
        return cluster.readEvents(ReadEventsRequest.newBuilder()
                        .setPartition(partition)
                        .setOffset(offset)
                        .build())
                .getEntriesList();
    }
}
