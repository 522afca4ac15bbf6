package dev.tuvalu.model.learning;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.DenseOptimizer;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.skip.SkipEncoder;
import dev.tuvalu.table.skip.SkipRetention;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.StepEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The committed state of a model, changed by the same encoded steps as a cluster's. It is sharded as a cluster is,
 * because the sums and the rows of one shard's step stay in the L2 cache from the first push until the commit.
 */
public final class LocalModel implements AutoCloseable {
    /** Exceeds every span of event times, so that no row expires. */
    private static final Duration TTL = Duration.ofMillis(Long.MAX_VALUE / 2);

    private final TableMemory memory;
    private final ShardTable[] tables;
    private final StepEncoder[] encoders;
    private final GradientAccumulator accumulator;
    private final SkipEncoder skipEncoder;
    private final DenseOptimizer denseOptimizer;
    private final RowReader reader = new RowReader();
    private final long[] versions;
    private final SplittableRandom roundingRandom = new SplittableRandom(0);
    private long clockMillis;
    private DenseNetwork network;
    private ByteString denseState = ByteString.EMPTY;

    public LocalModel(Schema schema, ModelSettings settings, TableSettings tableSettings) {
        memory = new TableMemory(tableSettings.maxMemoryBytes());
        int shardCount = schema.shardCount();
        // Each segment allocates a page for its first row, so the shards share the configured number of segments.
        int segmentCount = Integer.highestOneBit(Math.max(1, tableSettings.segmentCount() / shardCount));
        var layout = new TableLayout(schema.getTableDimension(), schema.getFeatureCount(), segmentCount, true);
        tables = new ShardTable[shardCount];
        Arrays.setAll(tables, _ -> ShardTable.createEmpty(layout, memory));
        encoders = new StepEncoder[shardCount];
        Arrays.setAll(encoders, _ -> new StepEncoder(withoutExpiry(schema), tableSettings));
        versions = new long[shardCount];
        accumulator = new GradientAccumulator(schema, settings);
        skipEncoder = new SkipEncoder(settings.skipRule());
        denseOptimizer = new DenseOptimizer(schema, settings);
        network = DenseNetwork.createInitial(schema, settings).withLabelTotals();
    }

    public DenseNetwork getNetwork() {
        return network;
    }

    void advanceClock(long elapsedMillis) {
        clockMillis += elapsedMillis;
    }

    void readRows(KeyBatch keys, RowBatch rows) {
        readRows(keys, rows, /* withEventCounts= */ false);
    }

    void readRows(KeyBatch keys, RowBatch rows, boolean withEventCounts) {
        reader.readRows(tables, keys, rows, versions, withEventCounts);
    }

    /** Returns the demotions of the user at {@code index} of {@code keys}. */
    long[] readDemotions(KeyBatch keys, int index) {
        ShardTable table = tables[keys.getShard(index, tables.length)];
        return requireNonNull(table.getSkipStore()
                .getDemotions()
                .startRead()
                .findDemotions(keys.getHash(index), table.getMinVersion()));
    }

    /** Reads only the keys of {@code shard}, as a node does that holds no other shard. */
    public void readShard(int shard, KeyBatch keys, RowBatch rows) {
        var heldTables = new ShardTable[tables.length];
        heldTables[shard] = tables[shard];
        reader.readRows(heldTables, keys, rows, versions, false);
    }

    public void commitRowStep(int shard, List<ByteString> rowGradients) {
        if (rowGradients.isEmpty()) {
            return;
        }
        accumulator.clear();
        rowGradients.forEach(accumulator::addGradients);
        ShardTable table = tables[shard];
        EncodedStep step = encoders[shard].encodeStep(table, accumulator, clockMillis, roundingRandom);
        SkipChanges skips = skipEncoder.encodeSwipes(
                table.getSkipStore(),
                accumulator.getSwipes(),
                accumulator.listNewUsers(clockMillis),
                0,
                SkipRetention.UNLIMITED);
        table.applyStep(table.getMinVersion() + 1, clockMillis, step.rows(), step.optimizer(), step.dormant(), skips);
    }

    public void commitDenseStep(List<ByteString> denseGradients) {
        DenseOptimizer.Result result = denseOptimizer.applyGradients(network, denseState, denseGradients);
        network = result.network();
        denseState = result.state();
    }

    @Override
    public void close() {
        memory.close();
    }

    private static Schema withoutExpiry(Schema schema) {
        return new Schema(
                schema.features().stream()
                        .map(feature -> new Schema.Feature(
                                feature.name(),
                                feature.side(),
                                TTL,
                                feature.table(),
                                feature.idType(),
                                feature.optional(),
                                feature.maxIds()))
                        .collect(ImmutableList.toImmutableList()),
                schema.objectives(),
                schema.maxValues(),
                schema.actionLabels(),
                schema.dimension(),
                schema.shardCount(),
                schema.partitionCount());
    }
}
