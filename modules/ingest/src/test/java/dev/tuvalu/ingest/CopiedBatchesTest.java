package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AppendEventsRequest;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.StoredBatchMerger;
import dev.tuvalu.core.proto.OrderingMarker;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CopiedBatchesTest {
    private static final String SOURCE_CONFIG = """
            model { features = [user, clip, tags], objectives = [watch, like, share] }
            features.tags.max_ids = 3, objectives.watch.max_value = 60
            """;
    private static final Schema SOURCE = parseSchema("");
    private static final Schema TARGET = parseSchema("""
            model { features = [device, tags, user], objectives = [share, finish, watch] }
            features { device.optional = true, user.optional = true, tags.max_ids = 5 }
            """);

    @Test
    void mergedBatchHasEveryCommonFieldInAnyRange() {
        RandomGenerator random = new SplittableRandom(1);
        var merger = new StoredBatchMerger(SOURCE, TARGET);
        for (int round = 0; round < 200; round++) {
            List<StoredBatch> batches = Stream.generate(() -> drawBatch(random))
                    .limit(random.nextInt(1, 5))
                    .toList();
            batches.forEach(merger::addEvents);
            int endIndex = random.nextInt(merger.getEventCount() + 1);
            int startIndex = random.nextInt(endIndex + 1);
            StoredBatch merged = encodeEvents(TARGET, merger.takeBatch());

            assertThat(describeEvents(TARGET, List.of(merged), startIndex, endIndex))
                    .isEqualTo(describeEvents(SOURCE, batches, startIndex, endIndex));
        }
    }

    @Test
    void refusesATargetThatCannotStoreEveryEvent() {
        assertRefusesTarget("features.tags.max_ids = 2", "features.tags.max_ids is 2");
        assertRefusesTarget("features.user.id_type = string", "features.user has another type");
        assertRefusesTarget("objectives.watch.max_value = 30", "max_value");
        assertRefusesTarget("model.objectives = [finish], objectives = null", "expected at least one");
    }

    @Test
    void refusesABatchThatWouldBlockAWorker() {
        StoredBatch batch = drawBatch(new SplittableRandom(2));
        var notANumber = new byte[batch.getLabels().size() * Float.BYTES];
        Arrays.fill(notANumber, (byte) -1);
        for (StoredBatch.Builder invalid : List.of(
                batch.toBuilder().setIds(batch.getIds().substring(Long.BYTES)),
                batch.toBuilder().setIds(batch.getIds().concat(batch.getIds())),
                batch.toBuilder().setWeights(ByteString.copyFrom(notANumber)),
                batch.toBuilder().addOriginalTimes(1),
                batch.toBuilder().setOrderingMarker(OrderingMarker.getDefaultInstance()))) {
            assertThatThrownBy(() -> encodeEvents(SOURCE, invalid.build()))
                    .isInstanceOf(TuvaluException.class)
                    .hasMessageStartingWith("batch");
        }
    }

    private static void assertRefusesTarget(String overrides, String message) {
        assertThatThrownBy(() -> new StoredBatchMerger(SOURCE, parseSchema(overrides)))
                .hasMessageContaining(message);
    }

    private static Schema parseSchema(String overrides) {
        return Schema.fromConfig(ConfigFactory.parseString(overrides)
                .withFallback(ConfigFactory.parseString(SOURCE_CONFIG))
                .withFallback(ConfigFactory.defaultReference()));
    }

    private static StoredBatch encodeEvents(Schema schema, StoredBatch batch) {
        var request = AppendEventsRequest.newBuilder()
                .setSource(SourceRange.newBuilder().setName("copy").setEndOffset(1))
                .setBatch(batch.toByteString());
        return CopiedBatches.encodeEvents(schema, request.build()).getBatch();
    }

    private static StoredBatch drawBatch(RandomGenerator random) {
        var outcomes = new EventOutcomes();
        var users = Column.newBuilder().setFeature("user");
        var tags = Column.newBuilder().setFeature("tags");
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            users.addIds(random.nextLong());
            tags.addIdCounts(random.nextInt(4));
            random.longs(tags.getIdCounts(tags.getIdCountsCount() - 1)).forEach(tags::addIds);
            boolean hasAction = random.nextBoolean();
            if (!hasAction) {
                outcomes.addLabel(SOURCE.objectives().get(random.nextInt(3)), random.nextInt(3) / 2f);
                outcomes.addWeight("share", random.nextInt(1, 3));
                outcomes.addLateFlag(random.nextInt(4) == 0);
            }
            outcomes.addSkipFlag(random.nextInt(4) == 0 ? random.nextBoolean() : null);
            String action = random.nextBoolean() ? "skip" : "share";
            outcomes.finishEvent(
                    outcomes.addActionName(hasAction ? action : EventOutcomes.NO_ACTION),
                    random.nextInt(4) == 0 ? 3 : 1);
        }
        var request = outcomes.buildRequest().addColumns(users).addColumns(tags).addColumns(users.setFeature("clip"));
        return BatchEncoder.encodeBatch(SOURCE, request.build()).getBatch().toBuilder()
                .setAppendTime(random.nextInt(3))
                .build();
    }

    private static List<Object> describeEvents(Schema schema, List<StoredBatch> batches, int startIndex, int endIndex) {
        var events = new EventBatch(schema);
        events.addRange(batches, startIndex, endIndex);
        EventLabels labels = events.getEventLabels();
        var values = new ArrayList<Object>();
        for (int event = 0; event < events.getSize(); event++) {
            for (String name : List.of("user", "tags")) {
                int feature = schema.findFeature(name);
                values.add(Arrays.toString(Arrays.copyOfRange(
                        events.getColumn(feature),
                        events.getIdStart(feature, event),
                        events.getIdStart(feature, event + 1))));
            }
            for (String name : List.of("watch", "share", "finish")) {
                int objective = schema.objectives().indexOf(name);
                boolean hasLabel = objective >= 0 && labels.hasLabel(event, objective);
                values.add(
                        hasLabel
                                ? List.of(labels.getLabel(event, objective), labels.getWeight(event, objective))
                                : "omitted");
            }
            values.add(List.of(
                    labels.getAppendTime(event),
                    labels.getActionKind(event),
                    labels.isLate(event),
                    labels.getSkipFlag(event, true),
                    labels.getSkipFlag(event, false)));
        }
        return values;
    }
}
