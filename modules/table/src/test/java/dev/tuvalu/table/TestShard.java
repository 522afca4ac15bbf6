package dev.tuvalu.table;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.table.codec.SegmentDigest;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.StepEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One shard's owner and one replica, with a manual shard clock. Feature 0 has a short TTL and feature 1 a long one. */
public final class TestShard implements AutoCloseable {
    public static final long SHORT_TTL_MILLIS = 20_000;
    static final long LONG_TTL_MILLIS = 1_000_000;

    public record Step(long version, long clockMillis, EncodedStep columns) {
        public void applyTo(ShardTable table) {
            ByteString optimizer = table.getLayout().hasOptimizerState() ? columns.optimizer() : ByteString.EMPTY;
            table.applyStep(version, clockMillis, columns.rows(), optimizer);
        }
    }

    public final TableMemory memory = new TableMemory();
    public final Schema schema;
    public final TableSettings settings;
    public final ShardTable replica;
    public ShardTable owner;
    public long clockMillis;
    private final SplittableRandom random = new SplittableRandom(1);
    private StepEncoder encoder;

    public TestShard(UpdateEncoding encoding) {
        this(16, new TableSettings(4, 0, 0, encoding));
    }

    public TestShard(int dimension, TableSettings settings) {
        this.schema = new Schema(
                ImmutableList.of(createFeature("clip", 0, SHORT_TTL_MILLIS), createFeature("user", 1, LONG_TTL_MILLIS)),
                ImmutableList.of(),
                ImmutableSortedMap.of(),
                ImmutableSortedMap.of(),
                dimension,
                1,
                1);
        this.settings = settings;
        owner = ShardTable.createEmpty(settings.createLayout(schema, true), memory);
        replica = ShardTable.createEmpty(settings.createLayout(schema, false), memory);
        encoder = new StepEncoder(schema, settings);
    }

    public static List<Key> createKeys(int feature, long startId, long endId) {
        return LongStream.range(startId, endId)
                .mapToObj(id -> new Key(feature, id))
                .toList();
    }

    public static RowBatch readRows(ShardTable table, Collection<Key> keys) {
        var rows = new RowBatch(table.getLayout().dimension());
        rows.reserveRows(keys.size());
        new RowReader().readRows(new ShardTable[] {table}, Key.createBatch(keys), rows, new long[1], true);
        return rows;
    }

    public static short[] getWeights(RowBatch rows, int index) {
        return Arrays.copyOfRange(rows.getWeights(), index * rows.getRowLength(), (index + 1) * rows.getRowLength());
    }

    static List<SegmentDigest> digestTable(ShardTable table) {
        return IntStream.range(0, table.getLayout().segmentCount())
                .mapToObj(table::digestSegment)
                .toList();
    }

    public static List<Long> digestRows(ShardTable table) {
        return digestTable(table).stream().map(SegmentDigest::rowDigest).toList();
    }

    public StepEncoder getEncoder() {
        return encoder;
    }

    public Step encodeStep(Collection<Key> keys, IntToDoubleFunction unitsByWeight) {
        return new Step(
                owner.getMinVersion() + 1,
                clockMillis,
                encoder.encodeStep(owner, new FixedUpdates(keys, unitsByWeight), clockMillis, random));
    }

    public Step commitStep(Collection<Key> keys, IntToDoubleFunction unitsByWeight) {
        Step step = encodeStep(keys, unitsByWeight);
        step.applyTo(owner);
        step.applyTo(replica);
        return step;
    }

    public Step commitStep(Collection<Key> keys) {
        return commitStep(keys, _ -> 3);
    }

    ShardTable createUnloadedCopy(boolean hasOptimizerState) {
        return ShardTable.createUnloaded(settings.createLayout(schema, hasOptimizerState), memory);
    }

    /** Replaces the owner by a copy that is restored from its segments, with a new encoder. */
    void replaceOwner() {
        ShardTable copy = createUnloadedCopy(true);
        for (int segment = 0; segment < settings.segmentCount(); segment++) {
            copy.importSegment(owner.exportSegment(segment, true));
        }
        owner.close();
        owner = copy;
        encoder = new StepEncoder(schema, settings);
    }

    @Override
    public void close() {
        memory.close();
    }

    private static Schema.Feature createFeature(String name, int id, long ttlMillis) {
        return new Schema.Feature(
                name, Schema.Side.CANDIDATE, Duration.ofMillis(ttlMillis), id, Schema.IdType.INTEGER, false, 0);
    }
}
