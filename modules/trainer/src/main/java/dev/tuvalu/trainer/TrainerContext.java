package dev.tuvalu.trainer;

import com.google.common.collect.ImmutableList;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.shard.PeerRowReader;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** What the workers and shards of one trainer share. */
record TrainerContext(
        NodeContext node,
        Cluster cluster,
        Storage storage,
        TrainerSettings settings,
        Supplier<ModelSettings> modelSettingsSupplier) {
    /** Every batch needs rows of every shard, so without a hedge one slow owner would delay all workers. */
    private static final Duration PULL_HEDGE_DELAY = Duration.ofMillis(25);

    /** Returns the settings in effect now. */
    ModelSettings modelSettings() {
        return modelSettingsSupplier.get();
    }

    Schema getSchema() {
        return node.schema();
    }

    MeterRegistry getMetrics() {
        return node.metrics();
    }

    /** Creates a reader of committed rows that asks each shard's owner first, and then its standbys. */
    PeerRowReader createRowReader(EventLoop loop) {
        IntFunction<List<String>> listHolders = shard -> {
            ShardAssignment assignment = cluster.getView().getShard(shard);
            return ImmutableList.<String>builder()
                    .add(assignment.getOwner())
                    .addAll(assignment.getStandbysList())
                    .build();
        };
        return new PeerRowReader(loop, cluster, listHolders, PULL_HEDGE_DELAY, Duration.ofSeconds(2));
    }
}
