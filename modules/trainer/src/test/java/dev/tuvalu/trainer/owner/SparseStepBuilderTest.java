package dev.tuvalu.trainer.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.DenseNetwork;
import dev.tuvalu.model.learning.TrainingBatch;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.RangeReader;
import dev.tuvalu.table.TableMemory;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.TrainerFixture;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SparseStepBuilderTest {
    private static final long USER_ID = 1;
    private static final double NOTICEABLE_WEIGHT = 0.01;

    /** The user's gradients are negligible, so only a run of skips or an operation changes her embedding. */
    private final TrainerContext context =
            new TrainerFixture(TrainerFixture.TRAINER, "model.request.embedding_variance = 1e-6").context;

    private SparseState state;
    private SparseStepBuilder builder;
    private long version;

    @BeforeEach
    void createBuilder() {
        ShardCopy copy = new ShardStore(context.node(), new TableMemory(), true).addCopy(0);
        copy.beginEmpty();
        state = (SparseState) copy.getState();
        builder = new SparseStepBuilder(context, 0, state, copy.getLoop());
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

    private void trainEvent(long category, boolean isPositive) {
        var events = new EventBatch(context.getSchema());
        events.add(new long[] {USER_ID, 2, 3, category}, isPositive);
        var batch = new TrainingBatch(context.getSchema(), context.modelSettings());
        batch.prepareEvents(events);
        batch.computeGradients(DenseNetwork.createInitial(context.getSchema(), context.modelSettings()));
        builder.addGradients(batch.encodeGradients(0));
        commitStep(null);
    }

    private void commitStep(@Nullable RowOperation operation) {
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
