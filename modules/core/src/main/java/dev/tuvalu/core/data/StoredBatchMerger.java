package dev.tuvalu.core.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Merges the events of stored batches into one batch, which may have another schema. Features and objectives are matched by name, and the
 * unnamed single objective matches the other schema's first. Each event keeps the time of its first append. Not thread-safe.
 */
public final class StoredBatchMerger {
    private final Schema sourceSchema;
    private final Schema target;
    private final EventBatch events;
    /** For each feature and objective of the target, its index in the source, or -1. */
    private final int[] sourceFeatures;

    private final int[] sourceObjectives;

    /** Throws {@link IllegalArgumentException} with the first key by which {@code target} cannot store every event of {@code source}. */
    public StoredBatchMerger(Schema source, Schema target) {
        this.sourceSchema = source;
        this.target = target;
        events = new EventBatch(source);
        sourceFeatures = target.features().stream()
                .mapToInt(feature -> findFeature(source, feature))
                .toArray();
        sourceObjectives = IntStream.range(0, target.getObjectiveCount())
                .map(objective -> findObjective(source, target, objective))
                .toArray();
        checkArgument(
                IntStream.of(sourceObjectives).anyMatch(objective -> objective >= 0),
                "model.objectives is %s; expected at least one of the source's %s",
                target.objectives(),
                source.objectives());
    }

    public void addEvents(StoredBatch batch) {
        addEvents(batch, 0, batch.getLabels().size());
    }

    /** Adds the events in {@code [fromIndex, toIndex)}. */
    public void addEvents(StoredBatch batch, int fromIndex, int toIndex) {
        checkArgument(sourceSchema.canRead(batch), "The schema has changed since the command began; run it again");
        events.addRange(List.of(batch), fromIndex, toIndex);
    }

    public int getEventCount() {
        return events.getSize();
    }

    /** Includes the IDs of features that the target lacks. */
    public int countIds() {
        return events.countIds();
    }

    /** Returns the added events, without a fingerprint or a source, and starts the next batch. */
    public StoredBatch takeBatch() {
        int eventCount = events.getSize();
        ByteBuffer ids = ByteBuffer.allocate(events.countIds() * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        ByteBuffer idCounts = ByteBuffer.allocate(sourceFeatures.length * eventCount * Short.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int feature = 0; feature < sourceFeatures.length; feature++) {
            int source = sourceFeatures[feature];
            if (source >= 0) {
                int idCount = events.getIdStart(source, eventCount);
                ids.asLongBuffer().put(events.getColumn(source), 0, idCount);
                ids.position(ids.position() + idCount * Long.BYTES);
            }
            for (int event = 0; target.getFeature(feature).hasVariableIdCount() && event < eventCount; event++) {
                idCounts.putShort((short)
                        (source < 0 ? 0 : events.getIdStart(source, event + 1) - events.getIdStart(source, event)));
            }
        }
        var batch = StoredBatch.newBuilder()
                .setIds(UnsafeByteOperations.unsafeWrap(ids.flip()))
                .setIdCounts(ByteString.copyFrom(idCounts.flip()));
        if (target.getObjectiveCount() > target.biasCount()) {
            batch.setObjectiveCount(target.getObjectiveCount());
        }
        events.getEventLabels().encodeLabels(sourceObjectives, batch);
        events.clear();
        return batch.build();
    }

    private static int findFeature(Schema source, Schema.Feature feature) {
        int id = source.findFeature(feature.name());
        checkArgument(
                feature.hasVariableIdCount()
                        || (id >= 0 && !source.getFeature(id).hasVariableIdCount()),
                "features.%s.optional is false, but the source's events can lack that feature or have several IDs",
                feature.name());
        if (id >= 0) {
            Schema.Feature original = source.getFeature(id);
            checkArgument(
                    original.idType() == feature.idType(),
                    "features.%s has another type or id_type in the source",
                    feature.name());
            checkArgument(
                    original.getMaxIdCount() <= feature.getMaxIdCount(),
                    "features.%s.max_ids is %s; expected at least the source's %s",
                    feature.name(),
                    feature.maxIds(),
                    original.maxIds());
        }
        return id;
    }

    private static int findObjective(Schema source, Schema target, int objective) {
        int id;
        if (source.objectives().isEmpty() || target.objectives().isEmpty()) {
            id = objective == 0 ? 0 : -1;
        } else {
            id = source.objectives().indexOf(target.objectives().get(objective));
        }
        checkArgument(
                id < 0 || source.getMaxValue(id) == target.getMaxValue(objective),
                "objectives.*.max_value is %s; expected the source's %s",
                target.maxValues(),
                source.maxValues());
        return id;
    }
}
