package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Divides a restore's changes of sources into updates that the cluster admits. */
final class SourceUpdatePlan {
    /** With its expected sources, such an update is below the message limit of every schema. A larger source is sent alone. */
    private static final int MAX_UPDATE_BYTES = 256 << 10;

    private final SourceList currentSources;
    private final List<List<Source>> updates = new ArrayList<>();

    SourceUpdatePlan(List<Source> changes, SourceList currentSources) {
        this.currentSources = currentSources;
        Map<Fingerprint, Source> stored = SourceNames.indexSources(currentSources.getSourcesList());
        // Only a partition's last update may exceed its limit of bytes, so the largest growth comes last.
        Comparator<Source> byGrowth = Comparator.comparingInt(change -> computeGrowthBytes(stored, change));
        long updateBytes = 0;
        for (Source change : changes.stream().sorted(byGrowth).toList()) {
            updateBytes += change.getSerializedSize();
            if (updates.isEmpty()
                    || updates.getLast().size() == Limits.MAX_UPDATED_SOURCES
                    || updateBytes > MAX_UPDATE_BYTES) {
                updates.add(new ArrayList<>());
                updateBytes = change.getSerializedSize();
            }
            updates.getLast().add(change);
        }
    }

    List<List<Source>> listUpdates() {
        return updates;
    }

    /** Throws {@link IllegalArgumentException} if a partition would refuse an update. */
    void checkLimits(int partitionCount) {
        for (int partition = 0; partition < partitionCount; partition++) {
            checkPartition(partition, partitionCount);
        }
    }

    private void checkPartition(int partition, int partitionCount) {
        // The partition of a stored placeholder is unknown, so it counts toward none.
        var stored = new HashMap<>(SourceNames.indexSources(
                selectSources(currentSources.getSourcesList(), partition, partitionCount).stream()
                        .filter(source -> !SourceNames.isPlaceholder(source.getName()))
                        .toList()));
        Map<Boolean, Long> initialCounts = countSourcesByLimit(stored);
        long sizeBytes =
                stored.values().stream().mapToLong(Source::getSerializedSize).sum();
        for (List<Source> update : updates) {
            boolean isFull = sizeBytes >= Limits.MAX_PARTITION_SOURCE_BYTES;
            for (Source change : selectSources(update, partition, partitionCount)) {
                boolean increasesSize = change.getRejectedRecordsCount() > 0
                        || change.getState().size()
                                > findSource(stored, change).getState().size();
                checkRoom(
                        !(isFull && increasesSize),
                        partition,
                        Limits.MAX_PARTITION_SOURCE_BYTES + " bytes of source states");
                sizeBytes += computeGrowthBytes(stored, change);
                stored.put(SourceNames.getFingerprint(change.getName()), change);
            }
        }
        countSourcesByLimit(stored)
                .forEach((isReplaySource, count) -> checkRoom(
                        count <= Math.max(Limits.MAX_PARTITION_SOURCES, initialCounts.getOrDefault(isReplaySource, 0L)),
                        partition,
                        Limits.MAX_PARTITION_SOURCES + (isReplaySource ? " sources of replays" : " sources")));
    }

    private static Map<Boolean, Long> countSourcesByLimit(Map<Fingerprint, Source> sources) {
        return sources.values().stream()
                .collect(Collectors.partitioningBy(
                        source -> SourceNames.isReplaySource(source.getName()), Collectors.counting()));
    }

    private static void checkRoom(boolean hasRoom, int partition, String limit) {
        checkArgument(
                hasRoom,
                "With the snapshot's sources, partition %s would exceed its limit of %s. Remove unused sources, or restore into a cluster with more partitions. The model is unchanged",
                partition,
                limit);
    }

    private static List<Source> selectSources(List<Source> sources, int partition, int partitionCount) {
        return sources.stream()
                .filter(source -> SourceNames.isUpdatedInPartition(source.getName(), partition, partitionCount))
                .toList();
    }

    private static int computeGrowthBytes(Map<Fingerprint, Source> stored, Source change) {
        return change.getSerializedSize() - findSource(stored, change).getSerializedSize();
    }

    private static Source findSource(Map<Fingerprint, Source> stored, Source change) {
        return stored.getOrDefault(SourceNames.getFingerprint(change.getName()), Source.getDefaultInstance());
    }
}
