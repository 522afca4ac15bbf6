package dev.tuvalu.follow;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.StoredBatchMerger;
import dev.tuvalu.core.proto.EventEntry;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.EventEntryCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts one partition's entries for the target, by the topologies that the clusters had when the session began. Not thread-safe. */
final class FollowSession {
    private final Follower follower;
    private final Topology targetTopology;
    private final Schema source;
    private final Schema target;
    private final RequestLimits limits;
    private final StoredBatchMerger merger;

    FollowSession(Follower follower, Topology sourceTopology, Topology targetTopology) {
        checkArgument(
                sourceTopology.getClusterId().equals(follower.sourceTopology().getClusterId())
                        && targetTopology
                                .getClusterId()
                                .equals(follower.targetTopology().getClusterId()),
                "The URLs of the source or the target now reach another cluster");
        this.follower = follower;
        this.targetTopology = targetTopology;
        source = Schema.fromTopology(sourceTopology);
        target = Schema.fromTopology(targetTopology);
        limits = RequestLimits.fromSchema(target);
        follower.maxTargetFieldCount().accumulateAndGet(target.getFieldCount(), Math::max);
        try {
            merger = new StoredBatchMerger(source, target);
        } catch (IllegalArgumentException error) {
            throw new IllegalArgumentException("In the target, " + error.getMessage(), error);
        }
    }

    /** Returns whether the target has since got a feature or an objective, which another partition's session may already use. */
    boolean isOutdated() {
        Topology latest = follower.target().getTopology();
        int latestCount = latest.getFeaturesCount() + Math.max(1, latest.getObjectivesCount());
        return Math.max(latestCount, follower.maxTargetFieldCount().get()) > target.getFieldCount();
    }

    /** Returns false if the entry has a feature or an objective that the source has got since. */
    boolean canRead(EventEntry entry) {
        return entry.getBatchesList().stream()
                .allMatch(batch -> source.canRead(batch)
                        && Bytes.asList(EventEntryCodec.decodeOperation(
                                                batch.getOperation().getRowOperation())
                                        .getDeletedKeys()
                                        .getFeatures()
                                        .toByteArray())
                                .stream()
                                .allMatch(table -> table < source.getFeatureCount()));
    }

    /** Returns false, and adds nothing, if the batch is too full for the entry. An empty batch takes any entry. */
    boolean tryAddEvents(EventEntry entry) {
        long eventCount = merger.getEventCount();
        long idCount = merger.countIds();
        for (StoredBatch batch : entry.getBatchesList()) {
            eventCount += batch.getLabels().size();
            idCount += batch.getIds().size() / Long.BYTES;
        }
        if (merger.getEventCount() > 0 && (eventCount > limits.maxEvents() || idCount > limits.maxIds())) {
            return false;
        }
        entry.getBatchesList().forEach(merger::addEvents);
        return true;
    }

    StoredBatch takeBatch() {
        return merger.takeBatch();
    }

    /**
     * Returns the calls that delete the keys from every table in which a feature of the source's table has its rows. Their deadline keeps a
     * paused process from repeating a deletion after its fingerprint has expired.
     */
    List<DeleteRowsRequest> convertDeletion(RowOperation deletion, String batchId) {
        RowKeys keys = deletion.getDeletedKeys();
        var requests = new ArrayList<DeleteRowsRequest>();
        for (int table = 0; table < target.getFeatureCount(); table++) {
            List<Integer> sourceTables = listSourceTables(table);
            List<Long> ids = IntStream.range(0, keys.getIdsCount())
                    .filter(index ->
                            sourceTables.contains((int) keys.getFeatures().byteAt(index)))
                    .mapToObj(keys::getIds)
                    .toList();
            for (List<Long> part : Lists.partition(ids, limits.maxRowIds())) {
                requests.add(DeleteRowsRequest.newBuilder()
                        .setBatchId(batchId)
                        .setFeature(target.getFeature(table).name())
                        .addAllIds(part)
                        .setOriginalUnixMs(
                                deletion.getDeletionTimestamp() > 0
                                        ? deletion.getDeletionTimestamp()
                                        : targetTopology.getUnixMs())
                        .setDeadlineUnixMs(targetTopology.getUnixMs() + targetTopology.getRetryHorizonMs() / 2)
                        .build());
            }
        }
        return requests;
    }

    private List<Integer> listSourceTables(int targetTable) {
        return target.features().stream()
                .filter(feature -> feature.table() == targetTable && source.findFeature(feature.name()) >= 0)
                .map(feature -> source.findTable(feature.name()))
                .toList();
    }
}
