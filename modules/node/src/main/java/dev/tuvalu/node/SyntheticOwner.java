package dev.tuvalu.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tuvalu.core.cluster.IngestMethods;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.GetBarrierResponse;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.model.DenseNetwork;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.shard.SegmentDonor;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.StepServer;
import dev.tuvalu.shard.proto.GetShardHeadsResponse;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.EncodedStep;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.StepEncoder;
import dev.tuvalu.table.SyntheticUpdates;
import dev.tuvalu.table.TableMemory;
import dev.tuvalu.table.TableSettings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The source of steps, segments, heads and barriers in a {@link LoopbackCluster}. It has one partition, whose watermark
 * equals the version. Its context must have a single data loop, to which its state is confined.
 */
final class SyntheticOwner {
    /** The IDs below this have rows eventually. */
    static final int ID_COUNT = 500;

    private static final int IDS_PER_STEP = 16;

    private final NodeContext context;
    private final List<ShardCopy> copies;
    private final StepEncoder encoder;
    private final DenseNetwork network;
    private final SplittableRandom random = new SplittableRandom(1);
    private final SyntheticUpdates updates = new SyntheticUpdates(0.1f);
    private volatile long version;

    SyntheticOwner(NodeContext context, TableMemory memory) {
        Schema schema = context.schema();
        var store = new ShardStore(context, memory, true);
        this.context = context;
        this.copies = IntStream.rangeClosed(0, schema.getDenseShard())
                .mapToObj(store::addCopy)
                .toList();
        this.encoder = new StepEncoder(schema, TableSettings.fromConfig(context.config()));
        this.network = DenseNetwork.createInitial(schema, ModelSettings.fromConfig(context.config()));
        copies.forEach(ShardCopy::beginEmpty);
        StepServer.registerHandler(context, store);
        SegmentDonor.registerHandler(context, store);
        context.transport()
                .register(
                        ShardMethods.GET_HEADS,
                        request -> completedFuture(GetShardHeadsResponse.newBuilder()
                                .putAllVersions(request.getShardsList().stream()
                                        .collect(Collectors.toMap(shard -> shard, _ -> version)))
                                .build()));
        context.transport()
                .register(
                        IngestMethods.GET_BARRIER,
                        _ -> completedFuture(GetBarrierResponse.newBuilder()
                                .addOffsets(version)
                                .build()));
    }

    /** Adds one step to every shard, asynchronously. */
    void addSteps() {
        context.dataLoops().getFirst().execute(() -> {
            long nextVersion = version + 1;
            copies.forEach(copy -> copy.addStep(createStep(copy, nextVersion)));
            version = nextVersion;
        });
    }

    private Step createStep(ShardCopy copy, long stepVersion) {
        Step.Builder step = Step.newBuilder()
                .setFormatVersion(ShardFormat.VERSION)
                .setVersion(stepVersion)
                .addWatermarks(stepVersion);
        if (copy.getState() instanceof SparseState(ShardTable table)) {
            selectKeys(copy.getShard());
            EncodedStep encoded = encoder.encodeStep(table, updates, 0, random);
            return step.setRows(encoded.rows())
                    .setOptimizer(encoded.optimizer())
                    .build();
        }
        return step.setRows(network.encode()).build();
    }

    private void selectKeys(int shard) {
        Schema schema = context.schema();
        int feature = random.nextInt(schema.getFeatureCount());
        int firstId = random.nextInt(ID_COUNT - IDS_PER_STEP);
        KeyBatch keys = updates.getKeys();
        keys.clear();
        for (int id = firstId; id < firstId + IDS_PER_STEP; id++) {
            if (KeyBatch.selectShard(KeyBatch.hashKey(feature, id), schema.shardCount()) == shard) {
                keys.add(feature, id);
            }
        }
    }
}
