package dev.tuvalu.trainer.owner;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.shard.replication.StepServer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Stands in for the owners, on a coordinator, while no trainer is alive. It seals the delta logs and serves their heads
 * and last steps, so that replicas can prove that they have every step and keep the feed up. Runs on the control loop.
 */
public final class LogSealer {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private record SealedLog(long epoch, DeltaLog deltaLog) {}

    private final NodeContext context;
    private final Cluster cluster;
    private final Storage storage;
    private final DeltaLogServer server;
    private final Map<Integer, SealedLog> logs = new HashMap<>();

    public LogSealer(NodeContext context, Cluster cluster, Storage storage) {
        this.context = context;
        this.cluster = cluster;
        this.storage = storage;
        this.server = new DeltaLogServer(context.transport());
    }

    public void start() {
        StepServer.registerAcceptor(context.transport(), _ -> null);
        cluster.addListener(this::applyPlacement);
    }

    private void applyPlacement() {
        for (int shard = 0; shard <= context.schema().getDenseShard(); shard++) {
            ShardAssignment assignment = cluster.getView().getShard(shard);
            boolean isAssigned = assignment.getOwner().equals(context.name());
            SealedLog current = logs.get(shard);
            if (current != null && !(isAssigned && current.epoch() == assignment.getEpoch())) {
                server.removeLog(shard, current.deltaLog());
                logs.remove(shard);
            }
            if (isAssigned && !logs.containsKey(shard)) {
                var log = new SealedLog(
                        assignment.getEpoch(), new DeltaLog(context, storage, shard, context.controlLoop()));
                logs.put(shard, log);
                server.addLog(shard, log.deltaLog());
                sealLog(shard, log);
            }
        }
    }

    private void sealLog(int shard, SealedLog log) {
        EventLoop loop = context.controlLoop();
        if (log.equals(logs.get(shard))) {
            loop.onComplete(
                    log.deltaLog().getLog().seal(log.epoch()),
                    head -> {},
                    error -> loop.schedule(RETRY_DELAY, () -> sealLog(shard, log)));
        }
    }
}
