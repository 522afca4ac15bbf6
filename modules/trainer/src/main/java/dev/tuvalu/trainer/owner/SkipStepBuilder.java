package dev.tuvalu.trainer.owner;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.cluster.ClusterClock;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.proto.ExpiryScan;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.model.skip.SkipFeatures;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.skip.NewUsers;
import dev.tuvalu.table.skip.SkipEncoder;
import dev.tuvalu.table.skip.SkipRetention;
import dev.tuvalu.table.skip.SkipStore;
import dev.tuvalu.table.skip.SwipeList;
import dev.tuvalu.trainer.TrainerContext;
import java.util.Optional;

/** Sets the skip changes of a sparse shard's steps. */
final class SkipStepBuilder {
    private final SkipStore store;
    private final SkipEncoder encoder;
    private final ClusterClock clock;
    private final long ttlMillis;
    private final long maxMemoryBytes;

    SkipStepBuilder(TrainerContext context, SkipStore store) {
        this.store = store;
        this.encoder = new SkipEncoder(context.modelSettings().skipRule());
        this.clock = context.cluster().getClock();
        this.ttlMillis = new SkipFeatures(context.getSchema(), context.modelSettings())
                .getUserTtl()
                .toMillis();
        long tableBytes = TableSettings.fromConfig(context.node().config()).maxMemoryBytes();
        this.maxMemoryBytes =
                tableBytes == 0 ? 0 : tableBytes + context.node().config().getBytes("table.skip_record_memory");
    }

    /** {@code step} still has the previous step's expiry scan, and {@code rowCapacity} limits the shard's rows in memory. */
    void addSwipes(
            Step.Builder step,
            SwipeList swipes,
            NewUsers newUsers,
            ExpiryScan nextScan,
            long rowCapacity,
            long rowCount,
            long nowNanos) {
        var retention = new SkipRetention(
                ttlMillis,
                step.getExpiryScan().getClockMillis(),
                nextScan.getClockMillis(),
                rowCapacity,
                rowCount,
                maxMemoryBytes);
        setChanges(step, encoder.encodeSwipes(store, swipes, newUsers, SwipeTime.readTime(clock, nowNanos), retention));
    }

    /** Returns true if {@code step} only removes a part of the replaced range's records, and the operation needs a further step. */
    boolean tryAddPartialRemoval(Step.Builder step, RowOperation operation) {
        Optional<SkipChanges> changes = encoder.encodePartialRemoval(store, operation);
        changes.ifPresent(step::setSkips);
        return changes.isPresent();
    }

    /** {@code step} is the operation's last. */
    void addOperation(Step.Builder step, RowOperation operation) {
        setChanges(step, encoder.encodeOperation(store, operation, step.getClockMillis()));
    }

    private static void setChanges(Step.Builder step, SkipChanges changes) {
        if (changes.getSerializedSize() > 0) {
            step.setSkips(changes);
        }
    }
}
