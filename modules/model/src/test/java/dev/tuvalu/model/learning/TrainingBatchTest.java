package dev.tuvalu.model.learning;

import static dev.tuvalu.model.learning.TestTrainer.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.DenseOptimizer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrainingBatchTest {
    private record Key(int feature, long id) {}

    /** At this length, a category outweighs the other partners, and a user's gradient is nearly exact in 4 bits. */
    private static final ModelSettings SETTINGS =
            ModelSettings.fromConfig(TestTrainer.parseConfig("features.category.initial_norm = 2"));

    private final DenseNetwork network = DenseNetwork.createInitial(SCHEMA, SETTINGS);
    private final TrainingBatch batch = new TrainingBatch(SCHEMA, SETTINGS);
    private final GradientAccumulator accumulator = new GradientAccumulator(SCHEMA, SETTINGS);

    @Test
    void deliversEachRowToItsShardWithItsExactEventCount() {
        var random = new Random(1);
        for (int eventCount : new int[] {1000, 1, 70_000, 0, 65, 255, 256}) {
            var events = new EventBatch(4);
            Multiset<Key> expected = HashMultiset.create();
            for (int event = 0; event < eventCount; event++) {
                long[] ids = {random.nextInt(500) - 1, (long) random.nextInt(5000) << 48, random.nextInt(50), 0};
                events.add(ids, random.nextBoolean());
                for (int feature = 0; feature < ids.length; feature++) {
                    expected.add(new Key(feature, ids[feature]));
                }
            }

            computeGradients(events);

            Multiset<Key> actual = HashMultiset.create();
            for (int shard = 0; shard < SCHEMA.shardCount(); shard++) {
                accumulator.clear();
                accumulator.addGradients(batch.encodeGradients(shard));
                KeyBatch keys = accumulator.getKeys();
                assertThat(keys.getSize()).isEqualTo(batch.getShardStart(shard + 1) - batch.getShardStart(shard));
                for (int index = 0; index < keys.getSize(); index++) {
                    assertThat(keys.getShard(index, SCHEMA.shardCount())).isEqualTo(shard);
                    actual.add(new Key(keys.getFeature(index), keys.getId(index)), accumulator.getEventCount(index));
                }
            }
            assertThat(actual).isEqualTo(expected);
            assertThat(batch.getKeys().getSize())
                    .isEqualTo(expected.elementSet().size());
            var dense = new DenseOptimizer(SCHEMA, SETTINGS)
                    .applyGradients(network, ByteString.EMPTY, List.of(batch.encodeDenseGradient()));
            assertThat(dense.eventCount()).isEqualTo(eventCount);
        }
    }

    @Test
    void pushesOfOneStepGiveSameUpdateAsOneBatch() {
        ByteString oneSkip = encodeUserGradients(1);
        accumulator.addGradients(oneSkip);
        accumulator.addGradients(oneSkip);
        accumulator.addGradients(oneSkip);
        float[] fromPushes = computeUserUpdate();

        accumulator.clear();
        accumulator.addGradients(encodeUserGradients(3));

        assertThat(fromPushes).containsExactly(computeUserUpdate(), within(0.003f));
        assertThat(fromPushes[SCHEMA.dimension()]).isNegative();
        assertThat(Arrays.copyOf(fromPushes, SCHEMA.dimension())).doesNotContain(0f);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 512})
    void countsEventOnceForEachDistinctTrainedRowOfListsAndSharedTables(int trainedIds) {
        Config config = TestTrainer.parseConfig("""
                cluster.shards = 1
                model.features = [user, clip, history]
                features { user.optional = true, history { table = clip, max_ids = 4, trained_ids = %d } }
                """.formatted(trainedIds));
        Schema schema = Schema.fromConfig(config);
        ModelSettings settings = ModelSettings.fromConfig(config);
        var events = new EventBatch(schema);
        for (int event = 0; event < 100; event++) {
            if (event % 4 == 0) {
                events.addId(0, 7);
            }
            events.addId(1, 7);
            for (long id : event % 2 == 0 ? new long[] {8, 7, 8, 9} : new long[0]) {
                events.addId(2, id);
            }
            events.finishEvent(0, 0, 10);
        }
        var listBatch = new TrainingBatch(schema, settings);
        listBatch.prepareEvents(events);
        listBatch.computeGradients(DenseNetwork.createInitial(schema, settings));
        var sums = new GradientAccumulator(schema, settings);
        sums.addGradients(listBatch.encodeGradients(0));

        var actual = new HashMap<Key, Integer>();
        for (int index = 0; index < sums.getRowCount(); index++) {
            actual.put(
                    new Key(sums.getKeys().getFeature(index), sums.getKeys().getId(index)), sums.getEventCount(index));
        }
        var expected =
                new HashMap<>(Map.of(new Key(0, 7), 25, new Key(1, 7), 100, new Key(1, 8), 50, new Key(1, 9), 50));
        if (trainedIds == 1) {
            expected.remove(new Key(1, 8));
        }
        assertThat(actual).isEqualTo(expected);
        assertThat(listBatch.getKeys().getSize()).isEqualTo(4);
    }

    @Test
    void refusesAListWithoutTrainedIds() {
        assertThatThrownBy(() -> ModelSettings.fromConfig(TestTrainer.parseConfig("features.clip.trained_ids = 0")))
                .hasMessage("features.clip.trained_ids is 0; expected at least 1");
    }

    @Test
    void theOnlyEventGivesTheSameUpdateAtAnyWeight() {
        accumulator.addGradients(encodeUserGradients(1));
        float[] expected = computeUserUpdate();
        accumulator.clear();
        accumulator.addGradients(encodeUserGradients(1, 5));

        assertThat(computeUserUpdate()).containsExactly(expected, within(0.003f));
        assertThat(accumulator.getEventCount(0)).isOne();
    }

    @Test
    void refusesGradientsOfUnknownEncodingOrWrongSize() {
        ByteString valid = encodeUserGradients(1);
        ByteString unknown = ByteString.copyFrom(new byte[] {3}).concat(valid.substring(1));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> accumulator.addGradients(unknown))
                .withMessageContaining("encoding 3");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> accumulator.addGradients(valid.substring(0, valid.size() - 1)))
                .withMessageContaining("expected a multiple of 30");
        assertThat(accumulator.getRowCount()).isZero();
    }

    private void computeGradients(EventBatch events) {
        batch.prepareEvents(events);
        batch.computeGradients(network);
    }

    /** Returns the push to the user's shard, in which the user is the first row. All rows are absent. */
    private ByteString encodeUserGradients(int skipCount) {
        return encodeUserGradients(skipCount, 1);
    }

    private ByteString encodeUserGradients(int skipCount, float weight) {
        var events = new EventBatch(4);
        for (int event = 0; event < skipCount; event++) {
            for (int feature = 0; feature < 4; feature++) {
                events.addId(feature, feature + 1);
            }
            events.finishEvent(0, 0, weight);
        }
        computeGradients(events);
        return batch.encodeGradients(KeyBatch.selectShard(KeyBatch.hashKey(0, 1), SCHEMA.shardCount()));
    }

    private float[] computeUserUpdate() {
        var update = new float[SCHEMA.dimension() + 1];
        accumulator.computeUpdate(0, new short[update.length], 0, 0, 0, update);
        return update;
    }
}
