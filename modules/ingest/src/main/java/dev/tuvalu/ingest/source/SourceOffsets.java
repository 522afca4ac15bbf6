package dev.tuvalu.ingest.source;

import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.data.Exclusion;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.PartitionHeader.SourceOffset;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed offset of each source of one partition. An offset never expires. */
public final class SourceOffsets {
    /** Keeps the checkpoint's header, which is one chunk, near 300 KB with the names of Kafka's sources. */
    public static final int MAX_SOURCE_COUNT = 4096;

    private final Map<Fingerprint, Source> sources = new LinkedHashMap<>();
    private final Set<Fingerprint> uncommittedSources = new HashSet<>();
    private final ExcludedOffsets excludedOffsets = new ExcludedOffsets();
    private boolean isExhaustive;

    public SourceOffsets(PartitionHeader header) {
        isExhaustive = header.getExhaustiveSources();
        for (SourceOffset source : header.getSourceOffsetsList()) {
            var fingerprint = new Fingerprint(source.getFingerprintHigh(), source.getFingerprintLow());
            excludedOffsets.addOffsets(
                    fingerprint,
                    Exclusion.zipLists(source.getExcludedOffsetsList(), source.getExcludedChecksumsList()),
                    source.getOffset());
            putSource(fingerprint, source.getName(), source.getOffset(), source.hasEpoch() ? source.getEpoch() : null);
        }
    }

    public static boolean hasSource(StoredBatch batch) {
        return batch.getSourceEndOffset() != 0 || !batch.getSourceName().isEmpty();
    }

    /** Returns 0 for an unknown source. */
    public long getOffset(Fingerprint source) {
        return sources.getOrDefault(source, Source.getDefaultInstance()).getOffset();
    }

    public ExcludedOffsets getExcludedOffsets() {
        return excludedOffsets;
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
            Source stored =
                    sources.getOrDefault(SourceNames.getFingerprint(expected.getName()), Source.getDefaultInstance());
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

    /** Counts a source toward the limit before its first commit. Returns false for a new source at the limit. */
    public boolean tryRegisterSource(Fingerprint source) {
        if (sources.containsKey(source)) {
            return true;
        }
        if (countSources() < MAX_SOURCE_COUNT) {
            uncommittedSources.add(source);
        }
        return uncommittedSources.contains(source);
    }

    /** The same for all new sources of an update, whose removals make room for them. */
    public boolean tryRegisterUpdate(UpdateSourcesRequest update) {
        Set<Fingerprint> removed = update.getRemovedNamesList().stream()
                .filter(name -> !SourceNames.isHold(name))
                .map(SourceNames::getFingerprint)
                .collect(Collectors.toSet());
        Set<Fingerprint> added = update.getSourcesList().stream()
                .filter(source -> !SourceNames.isHold(source.getName()))
                .map(source -> SourceNames.getFingerprint(source.getName()))
                .filter(source -> !sources.containsKey(source)
                        && !uncommittedSources.contains(source)
                        && !removed.contains(source))
                .collect(Collectors.toSet());
        long growth =
                added.size() - removed.stream().filter(sources::containsKey).count();
        if (growth > 0 && countSources() + growth > MAX_SOURCE_COUNT) {
            return false;
        }
        uncommittedSources.addAll(added);
        return true;
    }

    /** Stops counting the sources whose first batches will not be committed. */
    public void releaseUncommittedSources() {
        uncommittedSources.clear();
    }

    public void addBatches(List<StoredBatch> batches) {
        for (StoredBatch batch : batches) {
            if (hasSource(batch)) {
                Fingerprint fingerprint = BatchEncoder.getFingerprint(batch);
                excludedOffsets.addOffsets(
                        fingerprint, ExcludedOffsets.selectLoggedOffsets(batch), batch.getSourceEndOffset());
                putSource(
                        fingerprint,
                        batch.getSourceName(),
                        batch.getSourceEndOffset(),
                        selectEpoch(fingerprint, batch));
            } else if (batch.hasSourceUpdate()) {
                UpdateSourcesRequest update = batch.getSourceUpdate();
                update.getSourcesList()
                        .forEach(source -> sources.put(SourceNames.getFingerprint(source.getName()), source));
                uncommittedSources.removeIf(sources::containsKey);
                update.getRemovedNamesList().forEach(name -> sources.remove(SourceNames.getFingerprint(name)));
                isExhaustive &= update.getRemovedNamesList().stream().allMatch(SourceNames::isHold);
                // An update may follow a truncation of the source's log, after which the offsets have other records.
                Stream.concat(
                                update.getSourcesList().stream().map(Source::getName),
                                update.getRemovedNamesList().stream())
                        .map(SourceNames::getFingerprint)
                        .forEach(excludedOffsets::removeSource);
            }
        }
    }

    public void writeHeader(PartitionHeader.Builder header) {
        header.setExhaustiveSources(isExhaustive);
        sources.forEach((fingerprint, source) -> {
            List<Exclusion> exclusions = excludedOffsets.listOffsets(fingerprint);
            SourceOffset.Builder stored = header.addSourceOffsetsBuilder()
                    .setFingerprintHigh(fingerprint.high())
                    .setFingerprintLow(fingerprint.low())
                    .setName(source.getName())
                    .setOffset(source.getOffset())
                    .addAllExcludedOffsets(Exclusion.listOffsets(exclusions))
                    .addAllExcludedChecksums(Exclusion.listChecksums(exclusions));
            if (source.hasEpoch()) {
                stored.setEpoch(source.getEpoch());
            }
        });
    }

    /** Holds have their own limit in {@link SourceHolds}. */
    private long countSources() {
        return sources.values().stream()
                        .filter(source -> !SourceNames.isHold(source.getName()))
                        .count()
                + uncommittedSources.size();
    }

    /** A batch that only excludes offsets keeps the stored epoch, unless it has its own. */
    private @Nullable Integer selectEpoch(Fingerprint fingerprint, StoredBatch batch) {
        if (batch.hasSourceEpoch()) {
            return batch.getSourceEpoch();
        }
        Source stored = sources.getOrDefault(fingerprint, Source.getDefaultInstance());
        boolean isExclusion =
                batch.getSourceExcludedOffsetsCount() > 0 && batch.getSourceEndOffset() == stored.getOffset();
        return isExclusion && stored.hasEpoch() ? stored.getEpoch() : null;
    }

    private void putSource(Fingerprint fingerprint, String name, long offset, @Nullable Integer epoch) {
        var source = Source.newBuilder()
                .setName(name.isEmpty() ? SourceNames.formatPlaceholder(fingerprint) : name)
                .setOffset(offset);
        if (epoch != null) {
            source.setEpoch(epoch);
        }
        sources.put(fingerprint, source.build());
        uncommittedSources.remove(fingerprint);
    }
}
