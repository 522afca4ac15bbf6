package dev.tuvalu.ingest.source;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.SourceUpdate;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.PartitionHeader.SourceOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed offset, rejected records and state of each source of one partition. None of them expires. */
public final class SourceOffsets {
    public static final int MAX_SOURCE_COUNT = Limits.MAX_PARTITION_SOURCES;

    private final Map<Fingerprint, Source> sources = new LinkedHashMap<>();
    private final Map<Fingerprint, String> uncommittedNames = new HashMap<>();
    private long sizeBytes;
    private boolean isExhaustive;

    public SourceOffsets(PartitionHeader header) {
        isExhaustive = header.getExhaustiveSources();
        for (SourceOffset source : header.getSourceOffsetsList()) {
            var fingerprint = new Fingerprint(source.getFingerprintHigh(), source.getFingerprintLow());
            var restored = Source.newBuilder()
                    .setName(selectName(source.getName(), fingerprint))
                    .setOffset(source.getOffset())
                    .addAllRejectedRecords(source.getRejectedRecordsList())
                    .setState(source.getState())
                    .setIsStateUpdated(source.getIsStateUpdated());
            if (source.hasEpoch()) {
                restored.setEpoch(source.getEpoch());
            }
            putSource(fingerprint, restored.build());
        }
    }

    /** Returns 0 for an unknown source. */
    public long getOffset(Fingerprint source) {
        return getSource(source).getOffset();
    }

    /** Returns the serialized size of all sources. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns whether {@code source} would get rejected records, or a larger state than the stored one. */
    public boolean increasesSize(Fingerprint source, int rejectedRecordCount, ByteString state) {
        return rejectedRecordCount > 0
                || state.size() > getSource(source).getState().size();
    }

    public SourceList listSources() {
        return SourceList.newBuilder()
                .addAllSources(sources.values())
                .setExhaustive(isExhaustive)
                .build();
    }

    /**
     * Returns the error for a source that is not at its expected offset. Other partitions than a placeholder's own may have any
     * offset for it, but its next batch replaces it with a name.
     */
    public @Nullable TuvaluException checkOffsets(List<Source> expectedSources) {
        for (Source expected : expectedSources) {
            Source stored = getSource(SourceNames.getFingerprint(expected.getName()));
            boolean isComparable = !SourceNames.isPlaceholder(expected.getName())
                    || !(stored.getName().isEmpty() || SourceNames.isPlaceholder(stored.getName()));
            if (isComparable && stored.getOffset() != expected.getOffset()) {
                return ErrorMessages.createInvalidArgument(
                        "expected_sources",
                        "the source %s moved from offset %d to %d. Stop its consumers"
                                .formatted(
                                        ErrorMessages.quoteValue(expected.getName()),
                                        expected.getOffset(),
                                        stored.getOffset()));
            }
        }
        return null;
    }

    /** Counts a source toward its limit before its first commit. Returns false for a new source at that limit. */
    public boolean tryRegisterSource(Fingerprint source, String name) {
        return isRegistered(source) || tryRegisterSources(Map.of(source, name), Set.of());
    }

    /** The same for all new sources of an update, whose removals make room for them. */
    public boolean tryRegisterUpdate(SourceUpdate update) {
        Set<Fingerprint> removed = update.getRemovedNamesList().stream()
                .map(SourceNames::getFingerprint)
                .collect(Collectors.toSet());
        var added = new HashMap<Fingerprint, String>();
        update.getSourcesList()
                .forEach(source -> added.put(SourceNames.getFingerprint(source.getName()), source.getName()));
        added.keySet().removeIf(source -> isRegistered(source) || removed.contains(source));
        return tryRegisterSources(added, removed);
    }

    /** Stops counting the sources whose first batches will not be committed. */
    public void releaseUncommittedSources() {
        uncommittedNames.clear();
    }

    public void addBatches(List<StoredBatch> batches) {
        for (StoredBatch batch : batches) {
            if (batch.hasSource()) {
                advanceSource(BatchEncoder.getFingerprint(batch), batch.getSource());
            } else if (batch.hasSourceUpdate()) {
                SourceUpdate update = batch.getSourceUpdate();
                update.getSourcesList().forEach(this::updateSource);
                update.getRemovedNamesList().forEach(name -> removeSource(SourceNames.getFingerprint(name)));
                isExhaustive &= update.getRemovedNamesCount() == 0;
            }
        }
    }

    public void writeHeader(PartitionHeader.Builder header) {
        header.setExhaustiveSources(isExhaustive);
        sources.forEach((fingerprint, source) -> {
            SourceOffset.Builder stored = header.addSourceOffsetsBuilder()
                    .setFingerprintHigh(fingerprint.high())
                    .setFingerprintLow(fingerprint.low())
                    .setName(source.getName())
                    .setOffset(source.getOffset())
                    .addAllRejectedRecords(source.getRejectedRecordsList())
                    .setState(source.getState())
                    .setIsStateUpdated(source.getIsStateUpdated());
            if (source.hasEpoch()) {
                stored.setEpoch(source.getEpoch());
            }
        });
    }

    Map<Fingerprint, Source> copySources() {
        return new LinkedHashMap<>(sources);
    }

    private boolean isRegistered(Fingerprint source) {
        return sources.containsKey(source) || uncommittedNames.containsKey(source);
    }

    private boolean tryRegisterSources(Map<Fingerprint, String> addedNames, Set<Fingerprint> removed) {
        Predicate<String> isReplaySource = SourceNames::isReplaySource;
        for (Predicate<String> isCounted : List.of(isReplaySource, isReplaySource.negate())) {
            long growth = addedNames.values().stream().filter(isCounted).count()
                    - removed.stream()
                            .filter(sources::containsKey)
                            .map(source -> getSource(source).getName())
                            .filter(isCounted)
                            .count();
            if (growth > 0 && countSources(isCounted) + growth > MAX_SOURCE_COUNT) {
                return false;
            }
        }
        uncommittedNames.putAll(addedNames);
        return true;
    }

    private long countSources(Predicate<String> isCounted) {
        return Stream.concat(sources.values().stream().map(Source::getName), uncommittedNames.values().stream())
                .filter(isCounted)
                .count();
    }

    /** Returns the default instance for an unknown source. */
    Source getSource(Fingerprint source) {
        return sources.getOrDefault(source, Source.getDefaultInstance());
    }

    private void updateSource(Source source) {
        putSource(
                SourceNames.getFingerprint(source.getName()),
                source.toBuilder()
                        .setIsStateUpdated(!source.getState().isEmpty())
                        .build());
    }

    private void advanceSource(Fingerprint fingerprint, SourceRange range) {
        Source stored = getSource(fingerprint);
        Source.Builder source = stored.toBuilder()
                .setName(selectName(range.getName(), fingerprint))
                .setOffset(range.getEndOffset())
                .clearRejectedRecords();
        Stream.concat(
                        range.getRejectedRecordsList().stream(),
                        stored.getRejectedRecordsList().stream()
                                .filter(record -> record.getOffset() >= range.getEndOffset()))
                .distinct()
                .forEach(source::addRejectedRecords);
        if (range.hasState()) {
            source.setState(range.getState()).clearIsStateUpdated();
        }
        if (range.hasEpoch()) {
            source.setEpoch(range.getEpoch());
        } else if (range.getEndOffset() != stored.getOffset()) {
            source.clearEpoch();
        }
        putSource(fingerprint, source.build());
    }

    private void putSource(Fingerprint fingerprint, Source source) {
        sizeBytes += source.getSerializedSize() - getSource(fingerprint).getSerializedSize();
        sources.put(fingerprint, source);
        uncommittedNames.remove(fingerprint);
    }

    private void removeSource(Fingerprint fingerprint) {
        sizeBytes -= getSource(fingerprint).getSerializedSize();
        sources.remove(fingerprint);
    }

    private static String selectName(String name, Fingerprint fingerprint) {
        return name.isEmpty() ? SourceNames.formatPlaceholder(fingerprint) : name;
    }
}
