package dev.tuvalu.ingest.deduplication;

import static java.util.stream.Collectors.toCollection;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.SourceUpdate;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.partition.PendingDeletions;
import dev.tuvalu.ingest.proto.FingerprintChunk;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.PartitionHeader.SecondCount;
import dev.tuvalu.ingest.proto.ReadStateRequest;
import dev.tuvalu.ingest.proto.ReadStateResponse;
import dev.tuvalu.ingest.source.SourceEditor;
import dev.tuvalu.ingest.source.SourceOffsets;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Edits a copy of a partition's fingerprints and source offsets after a loss of entries, so that no retry is acknowledged
 * for events that are gone. It receives the batches that are still known, in the log's order. Performs no I/O.
 */
public final class FingerprintEditor {
    /**
     * Reads the complete state that a node has of a partition, whether or not it leads. Each response has the header and one
     * chunk, and that of segment 0 has the summaries of the last entries.
     */
    public static final RpcMethod<ReadStateRequest, ReadStateResponse> READ_COPY = new RpcMethod<>(
            "ReadPartitionCopy", ReadStateRequest.parser(), ReadStateResponse.parser(), TrafficClass.BULK);

    /** What has become of a batch's events. */
    public enum Outcome {
        /** Every shard has trained them or will. A retry is a duplicate. */
        INTACT,
        /** Some shards may have trained them, and the others cannot. A retry is refused. */
        UNCERTAIN,
        /** No shard has trained them or can. A retry is appended. */
        UNTRAINED
    }

    private static final int ANY_SECOND = 1;

    private final PartitionHeader header;
    private final List<ByteString> segments = new ArrayList<>();
    private final FingerprintSet intactBatches = new FingerprintSet();
    private final Map<Fingerprint, Outcome> lostBatches = new HashMap<>();
    private final SourceEditor sources = new SourceEditor();
    private final List<String> addedSourceNames = new ArrayList<>();
    /** From this second on, a fingerprint without a known batch may belong to a lost entry. */
    private int firstUncertainSecond = Integer.MAX_VALUE;

    private boolean hasLostFingerprints;
    private long lostFingerprintsOffset;

    /** {@code header} describes the chunks that follow. Without any chunk, the set is empty. */
    public FingerprintEditor(PartitionHeader header) {
        this.header = header;
    }

    public static PartitionHeader decodeHeader(ByteString chunk) {
        return FingerprintCheckpointCodec.decodeHeader(chunk);
    }

    /**
     * Returns an entry that removes the sources and withdraws the unfinished deletions of {@code position} and of {@code
     * laterBatches}, if there are any.
     */
    public static Optional<ByteString> encodeRemovals(
            PartitionHeader position, List<StoredBatch> laterBatches, int partitionCount) {
        var deletions = new PendingDeletions(position);
        deletions.addBatches(laterBatches);
        List<StoredBatch> batches = new ArrayList<>(deletions.createWithdrawals());
        createSourceRemoval(position, laterBatches, partitionCount).ifPresent(batches::add);
        return batches.isEmpty() ? Optional.empty() : Optional.of(EventEntryCodec.encodeEntry(batches));
    }

    /** A replay takes an absent gap for no loss, so an unfinished one is replaced. A finished one cannot have advanced, and stays. */
    private static Optional<StoredBatch> createSourceRemoval(
            PartitionHeader position, List<StoredBatch> laterBatches, int partitionCount) {
        var offsets = new SourceOffsets(position);
        offsets.addBatches(laterBatches);
        List<Source> sources = offsets.listSources().getSourcesList();
        Set<String> usedNames = sources.stream().map(Source::getName).collect(toCollection(HashSet::new));
        var builder = UpdateSourcesRequest.newBuilder();
        for (Source source : sources) {
            Optional<ReplayGap> gap = ReplayGap.parseName(source.getName());
            if (gap.map(stored -> source.getOffset() < stored.endOffset())
                    .orElse(!SourceNames.isLostOffsetsMarker(source.getName()))) {
                builder.addRemovedNames(source.getName());
                gap.ifPresent(stored -> builder.addSourcesBuilder()
                        .setName(reserveName(stored.markUncertain(), partitionCount, usedNames)));
            }
        }
        UpdateSourcesRequest update = builder.build();
        Fingerprint fingerprint = Fingerprint.computeForSourceUpdate("recover", update);
        StoredBatch batch = StoredBatch.newBuilder()
                .setFingerprintHigh(fingerprint.high())
                .setFingerprintLow(fingerprint.low())
                .setSourceUpdate(SourceUpdate.newBuilder()
                        .addAllSources(update.getSourcesList())
                        .addAllRemovedNames(update.getRemovedNamesList()))
                .build();
        return update.getRemovedNamesCount() == 0 ? Optional.empty() : Optional.of(batch);
    }

    private static String reserveName(ReplayGap gap, int partitionCount, Set<String> usedNames) {
        String name = gap.formatName(partitionCount, usedNames);
        usedNames.add(name);
        return name;
    }

    /** Returns the first segment that no chunk has supplied. */
    public int getNextSegment() {
        return segments.size();
    }

    public boolean hasAllSegments() {
        return segments.size() == FingerprintSet.SEGMENT_COUNT;
    }

    public void addChunk(FingerprintChunk chunk) {
        segments.addAll(chunk.getSegmentsList());
    }

    public void addBatch(StoredBatch batch, Outcome outcome) {
        Fingerprint fingerprint = BatchEncoder.getFingerprint(batch);
        sources.addBatch(batch, outcome);
        if (!batch.hasSource()) {
            if (outcome == Outcome.INTACT) {
                intactBatches.add(fingerprint.high(), fingerprint.low(), ANY_SECOND);
            } else {
                lostBatches.put(fingerprint, outcome);
            }
        }
    }

    /**
     * Records the loss of an entry whose batches are unknown and not trained by every shard. The chunks can list those of an
     * entry that followed the header, but only with a second from the header's on.
     */
    public void addUnknownEntry(boolean followsHeader) {
        firstUncertainSecond = Math.min(
                firstUncertainSecond,
                followsHeader ? FingerprintIndex.convertToSecond(header.getClockMillis()) : ANY_SECOND);
        if (!followsHeader) {
            sources.addUnknownEntry();
        }
    }

    /**
     * Records that the chunks lack batches which some shard has trained. Every unlisted batch is then refused for a retry
     * horizon, or until an entry at or above {@code logEndOffset} accepts the loss.
     */
    public void markFingerprintsLost(long logEndOffset) {
        lostFingerprintsOffset = logEndOffset;
        hasLostFingerprints = true;
    }

    /** Records that a source without an offset may have trained records, so that it does not start again by itself. */
    public void markOffsetsLost(Instant repairTime) {
        addedSourceNames.add(SourceNames.formatLostOffsetsMarker(repairTime));
    }

    /** Adds a source for each of {@code newGaps}, and an uncertain one for each gap of {@link #listRemovedSources}. */
    public void addReplayGaps(List<ReplayGap> newGaps, PartitionHeader position, int partitionCount) {
        Set<String> usedNames = position.getSourceOffsetsList().stream()
                .map(PartitionHeader.SourceOffset::getName)
                .collect(toCollection(HashSet::new));
        Stream<ReplayGap> replacements = listRemovedSources(position).stream()
                .flatMap(source -> ReplayGap.parseName(source.getName()).stream())
                .map(ReplayGap::markUncertain);
        Stream.concat(newGaps.stream(), replacements)
                .forEach(gap -> addedSourceNames.add(reserveName(gap, partitionCount, usedNames)));
    }

    /** Returns the sources that {@link #encodeCheckpoint} omits, because their last records may be lost. */
    public List<PartitionHeader.SourceOffset> listRemovedSources(PartitionHeader position) {
        return sources.listRemovedSources(position);
    }

    /**
     * Returns the chunks of a checkpoint that takes all but its fingerprints from {@code position}. The uncertain
     * fingerprints get a second that no other has or will get, which the header lists.
     */
    public List<ByteString> encodeCheckpoint(PartitionHeader position) {
        int uncertainSecond = findLastSecond() + 1;
        SortedMap<Integer, Long> counts = new TreeMap<>();
        List<ByteString> chunks = new ArrayList<>();
        for (int segment = 0; segment < FingerprintSet.SEGMENT_COUNT; segment++) {
            ByteString records = segments.isEmpty() ? ByteString.EMPTY : segments.get(segment);
            chunks.add(FingerprintChunk.newBuilder()
                    .addSegments(editSegment(records, uncertainSecond, counts))
                    .build()
                    .toByteString());
        }
        PartitionHeader.Builder edited = position.toBuilder()
                .setFormatVersion(Math.max(FingerprintCheckpointCodec.FORMAT_VERSION, position.getFormatVersion()))
                .setClockMillis(FingerprintIndex.getEndMillis(uncertainSecond))
                .setLastRoutingHashSecond(header.getLastRoutingHashSecond())
                .setLostFingerprintsSecond(hasLostFingerprints ? uncertainSecond : header.getLostFingerprintsSecond())
                .setLostFingerprintsOffset(Math.max(lostFingerprintsOffset, position.getLostFingerprintsOffset()))
                .clearSourceOffsets()
                .clearExhaustiveSources()
                .addAllSourceOffsets(sources.listKeptSources(position))
                .clearCounts()
                .clearUncertainSeconds()
                .addAllUncertainSeconds(header.getUncertainSecondsList());
        counts.forEach((second, count) ->
                edited.addCounts(SecondCount.newBuilder().setSecond(second).setFingerprintCount(count)));
        if (counts.containsKey(uncertainSecond)) {
            edited.addUncertainSeconds(uncertainSecond);
        }
        addedSourceNames.forEach(name -> {
            Fingerprint source = SourceNames.getFingerprint(name);
            edited.addSourceOffsetsBuilder()
                    .setName(name)
                    .setFingerprintHigh(source.high())
                    .setFingerprintLow(source.low());
        });
        chunks.addFirst(edited.build().toByteString());
        return chunks;
    }

    /** A record can be later than the header. */
    private int findLastSecond() {
        int lastSecond = FingerprintIndex.convertToSecond(header.getClockMillis());
        for (ByteString segment : segments) {
            ByteBuffer records = segment.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
            for (int end = FingerprintSet.RECORD_BYTES; end <= records.limit(); end += FingerprintSet.RECORD_BYTES) {
                lastSecond = Math.max(lastSecond, records.getInt(end - Integer.BYTES));
            }
        }
        return lastSecond;
    }

    /** Also adds the returned records to {@code counts}, by second. */
    private ByteString editSegment(ByteString segment, int uncertainSecond, Map<Integer, Long> counts) {
        ByteBuffer records = segment.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        ByteBuffer edited = ByteBuffer.allocate(segment.size()).order(ByteOrder.LITTLE_ENDIAN);
        while (records.hasRemaining()) {
            long high = records.getLong();
            long low = records.getLong();
            int second = records.getInt();
            Outcome outcome = lostBatches.getOrDefault(
                    new Fingerprint(high, low),
                    second < firstUncertainSecond || intactBatches.contains(high, low)
                            ? Outcome.INTACT
                            : Outcome.UNCERTAIN);
            if (outcome != Outcome.UNTRAINED) {
                int editedSecond = outcome == Outcome.UNCERTAIN ? uncertainSecond : second;
                edited.putLong(high).putLong(low).putInt(editedSecond);
                counts.merge(editedSecond, 1L, Long::sum);
            }
        }
        return UnsafeByteOperations.unsafeWrap(edited.array(), 0, edited.position());
    }
}
