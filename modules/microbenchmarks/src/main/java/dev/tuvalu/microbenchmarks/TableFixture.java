package dev.tuvalu.microbenchmarks;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.table.step.SyntheticUpdates;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;

/** The owner's and a replica's table of every shard, which hold the IDs below {@code rowCount} of one feature. */
final class TableFixture implements AutoCloseable {
    static final int DIMENSION = 16;
    static final int SHARD_COUNT = 16;
    static final int FEATURE = 1;
    /** The size of a step at the peak load. */
    static final int STEP_ROW_COUNT = 7000;

    final TableMemory ownerMemory = new TableMemory();
    final TableMemory replicaMemory = new TableMemory();
    final ShardTable[] owners = new ShardTable[SHARD_COUNT];
    final ShardTable[] replicas = new ShardTable[SHARD_COUNT];
    private final StepEncoder[] encoders = new StepEncoder[SHARD_COUNT];
    private final SyntheticUpdates[] updates = new SyntheticUpdates[SHARD_COUNT];
    private final SplittableRandom random = new SplittableRandom(1);
    private final long rowCount;

    TableFixture(long rowCount, String encoding) {
        this.rowCount = rowCount;
        Config config = ConfigFactory.parseMap(Map.of("cluster.shards", SHARD_COUNT, "table.update_encoding", encoding))
                .withFallback(ConfigFactory.load());
        Schema schema = Schema.fromConfig(config);
        TableSettings settings = TableSettings.fromConfig(config);
        Arrays.setAll(owners, _ -> ShardTable.createEmpty(settings.createLayout(schema, true), ownerMemory));
        Arrays.setAll(replicas, _ -> ShardTable.createEmpty(settings.createLayout(schema, false), replicaMemory));
        Arrays.setAll(encoders, _ -> new StepEncoder(schema, settings));
        Arrays.setAll(updates, _ -> new SyntheticUpdates(0.01f));
        insertRows();
    }

    /** Fills {@code keys} with uniformly distributed resident keys of any shard. */
    void drawKeys(KeyBatch keys, int count, SplittableRandom source) {
        keys.clear();
        for (int index = 0; index < count; index++) {
            keys.add(FEATURE, source.nextLong(rowCount));
        }
    }

    /** Chooses the distinct, uniformly distributed keys of a shard's next step. */
    void drawStepKeys(int shard) {
        KeyBatch keys = updates[shard].getKeys();
        keys.clear();
        for (long id = random.nextLong(rowCount); keys.getSize() < STEP_ROW_COUNT; id = (id + 1) % rowCount) {
            // Consecutive IDs are distinct, and the hash scatters them over the index. Their rows would be neighbors,
            // because they were inserted together, so a permutation is applied first.
            long scatteredId = id * 2_147_483_647L % rowCount;
            if (selectShard(scatteredId) == shard) {
                keys.add(FEATURE, scatteredId);
            }
        }
    }

    EncodedStep encodeStep(int shard) {
        return encoders[shard].encodeStep(owners[shard], updates[shard], 0, random);
    }

    static void applyStep(ShardTable table, EncodedStep step) {
        ByteString optimizer = table.getLayout().hasOptimizerState() ? step.optimizer() : ByteString.EMPTY;
        table.applyStep(table.getMinVersion() + 1, 0, step.rows(), optimizer);
    }

    @Override
    public void close() {
        ownerMemory.close();
        replicaMemory.close();
    }

    private void insertRows() {
        for (long id = 0; id < rowCount; id++) {
            int shard = selectShard(id);
            updates[shard].getKeys().add(FEATURE, id);
            if (updates[shard].getKeys().getSize() == STEP_ROW_COUNT) {
                commitStep(shard);
            }
        }
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            commitStep(shard);
        }
    }

    private void commitStep(int shard) {
        EncodedStep step = encodeStep(shard);
        applyStep(owners[shard], step);
        applyStep(replicas[shard], step);
        updates[shard].getKeys().clear();
    }

    private static int selectShard(long id) {
        return KeyBatch.selectShard(KeyBatch.hashKey(FEATURE, id), SHARD_COUNT);
    }
}
