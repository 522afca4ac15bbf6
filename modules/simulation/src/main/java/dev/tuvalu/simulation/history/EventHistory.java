package dev.tuvalu.simulation.history;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.shard.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Every entry that the event logs have committed, truncated ones included, and when clients saw acknowledgements. */
public final class EventHistory {
    private final Schema schema;
    private final List<List<List<CommittedBatch>>> entriesByPartition = new ArrayList<>();
    private final List<Timeline> acknowledgedOffsets = new ArrayList<>();
    private final Map<Fingerprint, CommittedBatch> batches = new HashMap<>();
    private Token sourceToken = Token.EMPTY;
    private long sourceEventCount;

    EventHistory(Schema schema) {
        this.schema = schema;
        for (int partition = 0; partition < schema.partitionCount(); partition++) {
            entriesByPartition.add(new ArrayList<>());
            acknowledgedOffsets.add(new Timeline());
        }
    }

    /** Returns the first committed copy of a batch. */
    public Optional<CommittedBatch> findBatch(Fingerprint fingerprint) {
        return Optional.ofNullable(batches.get(fingerprint));
    }

    public Stream<CommittedBatch> streamBatches(int partition) {
        return entriesByPartition.get(partition).stream().flatMap(List::stream);
    }

    public void recordAcknowledgement(Fingerprint fingerprint, long nanos) {
        CommittedBatch batch = findBatch(fingerprint).orElseThrow();
        acknowledgedOffsets.get(batch.partition()).recordValue(nanos, batch.endOffset());
    }

    public void recordAcknowledgement(Token token, long nanos) {
        for (int partition = 0; partition < schema.partitionCount(); partition++) {
            acknowledgedOffsets.get(partition).recordValue(nanos, token.getOffset(partition));
        }
    }

    /** Returns the lowest token that covers every committed batch of a source. */
    public Token getSourceToken() {
        return sourceToken;
    }

    public long getSourceEventCount() {
        return sourceEventCount;
    }

    /** Returns the lowest token that covers every batch acknowledged before {@code nanos}. */
    public Token getAcknowledgedBefore(long nanos) {
        return Token.ofOffsets(acknowledgedOffsets.stream()
                .mapToLong(offsets -> offsets.getMaxBefore(nanos))
                .toArray());
    }

    List<CommittedBatch> addEntry(int partition, ByteString bytes) {
        List<List<CommittedBatch>> entries = entriesByPartition.get(partition);
        var entry = new ArrayList<CommittedBatch>();
        for (StoredBatch stored : EventEntryCodec.decodeEntry(bytes)) {
            var events = new EventBatch(schema);
            events.addAll(stored);
            // One fingerprint is stored for all batches of a source, each in another entry, and for an update in all
            // partitions.
            long copyIndex = stored.hasSourceUpdate() || stored.hasFingerprintLossAcceptance()
                    ? partition
                    : stored.getSource().getName().isEmpty() ? 0 : entries.size();
            var fingerprint = new Fingerprint(stored.getFingerprintHigh(), stored.getFingerprintLow() + copyIndex);
            entry.add(new CommittedBatch(
                    fingerprint,
                    partition,
                    entries.size() + 1L,
                    stored,
                    events,
                    EventEntryCodec.decodeOperation(ControlRecords.getRowOperation(stored))));
            if (entry.getLast().hasSource()) {
                sourceToken =
                        sourceToken.merge(Token.of(partition, entry.getLast().endOffset()));
                sourceEventCount += events.getSize();
            }
            batches.putIfAbsent(fingerprint, entry.getLast());
        }
        entries.add(entry);
        return entry;
    }

    /** Lists the batches between two vectors of watermarks, without their events outside that range. */
    List<CommittedBatch> listBatches(List<LogPosition> fromPositions, List<LogPosition> toPositions) {
        var covered = new ArrayList<CommittedBatch>();
        for (int partition = 0; partition < toPositions.size(); partition++) {
            LogPosition from = fromPositions.get(partition);
            LogPosition to = toPositions.get(partition);
            List<List<CommittedBatch>> entries = entriesByPartition.get(partition);
            verify(
                    from.offset() != to.offset() || from.eventIndex() <= to.eventIndex(),
                    "An event index fell: partition=%s, offset=%s",
                    partition,
                    to.offset());
            verify(
                    from.offset() <= to.offset() && to.offset() <= entries.size(),
                    "A watermark fell or passed the log's end: partition=%s, fromOffset=%s, toOffset=%s, endOffset=%s",
                    partition,
                    from.offset(),
                    to.offset(),
                    entries.size());
            long endOffset = to.offset() + (to.eventIndex() > 0 ? 1 : 0);
            for (long offset = from.offset(); offset < endOffset; offset++) {
                covered.addAll(selectEvents(
                        entries.get((int) offset),
                        offset == from.offset() ? from.eventIndex() : 0,
                        offset == to.offset() ? to.eventIndex() : Integer.MAX_VALUE));
            }
        }
        return covered;
    }

    private List<CommittedBatch> selectEvents(List<CommittedBatch> entry, int fromIndex, int toIndex) {
        if (fromIndex == 0 && toIndex == Integer.MAX_VALUE) {
            return entry;
        }
        var events = new EventBatch(schema);
        events.addRange(Lists.transform(entry, CommittedBatch::stored), fromIndex, toIndex);
        return List.of(entry.getFirst().withEvents(events));
    }
}
