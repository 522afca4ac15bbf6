package dev.tuvalu.trainer.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.runtime.LiveConfig;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.learning.TrainingBatch;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.RangeReader;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.TrainerFixture;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparseStepBuilderTest {
    private static final long USER_ID = 1;
    private static final double NOTICEABLE_WEIGHT = 0.01;

    /** The user's gradients are negligible, so only a run of skips or an operation changes her embedding. */
    private final TrainerContext context =
            new TrainerFixture(TrainerFixture.TRAINER, "model.request.embedding_variance = 1e-6").context;

    private SparseState state;
    private Supplier<StepBuilder> currentBuilder;
    private long version;

    @BeforeEach
    void createBuilder() {
        ShardCopy copy = new ShardStore(context.node(), new TableMemory(), true).addCopy(0);
        copy.beginEmpty();
        state = (SparseState) copy.getState();
        currentBuilder = StepBuilder.followSettings(context, copy);
    }

    @Test
    void nextEventKeepsTheEmbeddingOfAWrittenRowWithAnEqualEventCountAndState() {
        trainEvent(1, true);
        IntStream.range(0, 3).forEach(_ -> trainEvent(2, false));
        IntStream.range(0, 5).forEach(_ -> trainEvent(1, true));
        assertThat(computeMaxEmbeddingWeight()).isGreaterThan(NOTICEABLE_WEIGHT);
        RowOperation.Builder operation = readUserRow().toBuilder();
        int weightBytes = operation.getWrittenRows().getWeights().size();
        operation.getWrittenRowsBuilder().setWeights(ByteString.copyFrom(new byte[weightBytes]));

        commitStep(operation.build());
        assertThat(computeMaxEmbeddingWeight()).isZero();
        trainEvent(1, true);

        assertThat(computeMaxEmbeddingWeight()).isLessThan(NOTICEABLE_WEIGHT);
    }

    @ParameterizedTest
    @CsvSource({
        "actions.buy = true, true",
        "ingest.retry_horizon = 7m, true",
        "serving.max_lag = 7s, true",
        "features.category.responsive = false, false"
    })
    void aRunContinuesAcrossAChangeOfOtherRolesSettings(String change, boolean hasReaction) {
        IntStream.of(2, 1, 2).forEach(category -> trainEvent(category, false));
        LiveConfig config = context.node().liveConfig();
        config.updateConfig(ConfigFactory.parseString(change).withFallback(config.getConfig()));

        trainEvent(2, false);

        assertThat(computeMaxEmbeddingWeight() > NOTICEABLE_WEIGHT).isEqualTo(hasReaction);
    }

    @Test
    void aStepIsFullAfter4096EventsAmong512Categories() {
        var events = new EventBatch(context.getSchema());
        // Over 512 categories, because some have equal hashes.
        IntStream.range(0, 600).forEach(category -> events.add(new long[] {USER_ID, 2, 3, category}, false));

        IntStream.range(0, 6).forEach(_ -> pushEvents(events));
        assertThat(currentBuilder.get().isFull()).isFalse();
        pushEvents(events);
        assertThat(currentBuilder.get().isFull()).isTrue();
        commitStep(null);
        assertThat(currentBuilder.get().isFull()).isFalse();
    }

    private void trainEvent(long category, boolean isPositive) {
        var events = new EventBatch(context.getSchema());
        events.add(new long[] {USER_ID, 2, 3, category}, isPositive);
        pushEvents(events);
        commitStep(null);
    }

    private void pushEvents(EventBatch events) {
        var batch = new TrainingBatch(context.getSchema(), context.modelSettings());
        batch.prepareEvents(events);
        batch.computeGradients(DenseNetwork.createInitial(context.getSchema(), context.modelSettings()));
        currentBuilder.get().addGradients(batch.encodeGradients(0));
    }

    private void commitStep(@Nullable RowOperation operation) {
        StepBuilder builder = currentBuilder.get();
        assertThat(builder.prepareStep(operation, Step.getDefaultInstance())).isCompleted();
        Step.Builder step = Step.newBuilder().setVersion(++version).setClockMillis(version * 1000);
        if (operation == null) {
            builder.buildStep(step);
        } else {
            assertThat(builder.buildOperationStep(operation, step)).isTrue();
        }
        state.applyStep(step.build());
    }

    private RowOperation readUserRow() {
        long hash = KeyBatch.hashKey(0, USER_ID);
        var range = KeyRange.newBuilder()
                .setMinHash(hash)
                .setMaxHash(hash)
                .setSegmentCount(1)
                .setEndSegment(1);
        return RangeReader.readRange(state.getTable(), range.build(), version * 1000)
                .resultNow();
    }

    private double computeMaxEmbeddingWeight() {
        ShortBuffer weights = readUserRow()
                .getWrittenRows()
                .getWeights()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asShortBuffer();
        return IntStream.range(0, context.getSchema().dimension())
                .mapToDouble(column -> Math.abs(weights.get(column)) * RowBatch.WEIGHT_UNIT)
                .max()
                .orElseThrow();
    }
}
