package dev.tuvalu.ingest.partition;

import dev.tuvalu.core.cluster.ClusterClock;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.ingest.IngestSettings;
import dev.tuvalu.ingest.RequestDeadlines;
import dev.tuvalu.ingest.clock.ClockExchange;
import dev.tuvalu.ingest.operation.OperationSequencer;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.StoredNames;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** The loop, storage and settings of one partition, which outlive its leaderships. */
public record PartitionContext(
        int partition,
        Schema schema,
        EventLoop loop,
        ClusterClock clock,
        ClockExchange clockExchange,
        Log eventLog,
        CheckpointStore checkpoints,
        IngestSettings settings,
        Supplier<Duration> heartbeatInterval,
        IntSupplier clusterVersion,
        RequestDeadlines deadlines,
        OperationSequencer sequencer,
        IngestMetrics metrics) {

    public static PartitionContext create(
            int partition,
            NodeContext node,
            ClusterClock clock,
            ClockExchange clockExchange,
            Storage storage,
            IngestSettings settings,
            IntSupplier clusterVersion,
            RequestDeadlines deadlines,
            OperationSequencer sequencer,
            IngestMetrics metrics) {
        EventLoop loop = node.dataLoops().get(partition % node.dataLoops().size());
        return new PartitionContext(
                partition,
                node.schema(),
                loop,
                clock,
                clockExchange,
                new Log(StoredNames.getEventLogName(partition), storage, loop, LogSettings.fromConfig(node.config())),
                new CheckpointStore(StoredNames.getFingerprintCheckpointName(partition), storage, loop),
                settings,
                node.liveConfig().followConfig(Timing::getHeartbeatInterval),
                clusterVersion,
                deadlines,
                sequencer,
                metrics);
    }
}
