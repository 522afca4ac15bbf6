package dev.tuvalu.simulation.history;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardReplay;
import dev.tuvalu.shard.proto.DenseTrainingState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.memory.TableMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** The committed state of a cluster at every version, built from its ledger entries and from no node's memory. */
public final class History {
    private final Config config;
    private final int initialClusterVersion;
    private final Schema schema;
    private final ModelSettings modelSettings;
    private final TableLayout layout;
    private final LongSupplier clockNanos;
    private final EventHistory events;
    private final PairCoverage coverage;
    private final List<ShardHistory> shards = new ArrayList<>();

    /** What restores have added to the dense event count. */
    private long restoredEventCount;

    private long minRowCapacity = Long.MAX_VALUE;
    private boolean allowsUnusedDisks;

    public History(Config config, int initialClusterVersion, LongSupplier clockNanos) {
        this.config = config;
        this.initialClusterVersion = initialClusterVersion;
        this.schema = Schema.fromConfig(config);
        this.modelSettings = ModelSettings.fromConfig(config);
        this.clockNanos = clockNanos;
        this.events = new EventHistory(schema);
        this.coverage = new PairCoverage(clockNanos);
        this.layout = TableSettings.fromConfig(config).createLayout(schema, true);
        var memory = new TableMemory();
        for (int shard = 0; shard <= schema.getDenseShard(); shard++) {
            RowHistory rows = shard == schema.getDenseShard()
                    ? null
                    : new RowHistory(schema, modelSettings, shard, ShardTable.createEmpty(layout, memory));
            shards.add(new ShardHistory(shard, schema, rows));
        }
    }

    public Config getConfig() {
        return config;
    }

    public int getInitialClusterVersion() {
        return initialClusterVersion;
    }

    /** Returns {@code table.max_memory}; 0 is unlimited. */
    public long getMaxTableBytes() {
        return config.getBytes("table.max_memory");
    }

    /** Returns the lowest row capacity of a shard in the placements that trainers have received. */
    public long getMinRowCapacity() {
        return minRowCapacity;
    }

    /** Declares that the nodes' disks need not add to the row capacity, because too few trainers have one. */
    public void allowUnusedDisks() {
        allowsUnusedDisks = true;
    }

    public boolean allowsUnusedDisks() {
        return allowsUnusedDisks;
    }

    public void recordTrainerView(ClusterView view) {
        long rowCapacity = view.getPlacement().getShardRowCapacity();
        if (rowCapacity > 0) {
            minRowCapacity = Math.min(minRowCapacity, rowCapacity);
        }
    }

    public ModelSettings getModelSettings() {
        return modelSettings;
    }

    public Schema getSchema() {
        return schema;
    }

    public long getNanos() {
        return clockNanos.getAsLong();
    }

    public EventHistory getEvents() {
        return events;
    }

    public PairCoverage getCoverage() {
        return coverage;
    }

    public ShardHistory getShard(int shard) {
        return shards.get(shard);
    }

    /** Returns whether the latest step of every shard covers {@code token}. */
    public boolean isTrained(Token token) {
        return shards.stream().allMatch(shard -> shard.isTokenCovered(token, shard.getHead()));
    }

    /** Converts a part whose segments have all their dormant rows, at the part's own version. */
    public List<RowOperation> convertPart(SnapshotPartRequest request, SnapshotPart part) {
        if (part.hasDenseModel()) {
            return List.of(RowOperation.newBuilder()
                    .setDenseModel(part.getDenseModel())
                    .build());
        }
        var operations = new ArrayList<RowOperation>();
        try (var replay = new ShardReplay(layout, request.getShard(), schema.shardCount(), request.getFirstSegment())) {
            replay.addPart(part);
            replay.readOperations(part.getVersion(), part.getClockMillis(), operations::add);
        }
        return operations;
    }

    /** Returns a row at a version of its shard. */
    public RowValue getRow(RowKey key, long version) {
        return getShard(key.selectShard(schema)).getRow(key, version);
    }

    public ByteString getEncodedNetwork(long denseVersion) {
        return getShard(schema.getDenseShard()).getDenseStep(denseVersion).getRows();
    }

    /** Returns the number of events that the latest dense network has been trained on. */
    public long getDenseEventCount() {
        Step step = getShard(schema.getDenseShard()).getDenseStep(Long.MAX_VALUE);
        return StoredMessages.parseMessage("dense training state", DenseTrainingState.parser(), step.getOptimizer())
                .getEventCount();
    }

    /** The same, including the events that restores have undone. */
    public long getTrainedEventCount() {
        return getDenseEventCount() - restoredEventCount;
    }

    public List<CommittedBatch> addEventEntry(int partition, ByteString entry) {
        return events.addEntry(partition, entry);
    }

    public CommittedStep addStep(int shard, long writerId, ByteString entry) {
        boolean hasDenseModel =
                shard == schema.getDenseShard() && getShard(shard).getHead() > 0;
        long previousEventCount = hasDenseModel ? getDenseEventCount() : 0;
        Step stored = ShardFormat.parseStep(entry);
        coverage.recordIf(stored.getDormant().getPromotedCount() > 0, PairCoverage.Mechanism.PROMOTION);
        CommittedStep step = getShard(shard).addStep(stored, writerId, events, getNanos());
        if (hasDenseModel) {
            step.findDenseModel().ifPresent(model -> restoredEventCount += model.getEventCount() - previousEventCount);
        }
        coverage.recordStep(schema, step);
        return step;
    }
}
