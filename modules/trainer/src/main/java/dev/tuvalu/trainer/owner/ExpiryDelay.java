package dev.tuvalu.trainer.owner;

import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.table.StepEncoder;
import dev.tuvalu.trainer.TrainerContext;

/**
 * The time by which one shard's expiry trails its {@link ShardClock}: the age of the owner's copy. A row therefore expires only
 * once the shard has trained every event that was acknowledged within the row's TTL, however long the backlog is.
 *
 * <p>A copy without a backlog has an age too, the duration of a proof. Of that, only one cycle of the expiry scan counts, which is
 * all of it unless the shortest TTL is below 100 s.
 */
final class ExpiryDelay {
    /** A proof takes up to three heartbeats, and is the latest one for a fourth. */
    private static final int HEARTBEATS_PER_PROOF = 4;

    private final TrainerContext context;
    private final int shard;
    private final long maxProofMillis;
    private final long cycleMillis;

    ExpiryDelay(TrainerContext context, int shard) {
        this.context = context;
        this.shard = shard;
        this.maxProofMillis = HEARTBEATS_PER_PROOF
                * Timing.getHeartbeatInterval(context.node().config()).toMillis();
        this.cycleMillis = StepEncoder.computeExpiryCycleMillis(context.getSchema());
    }

    long computeMillis(long nowNanos) {
        long ageMillis =
                Math.ceilDiv(nowNanos - context.proofsByShard().apply(shard).ageProvedNanos(), 1_000_000);
        return ageMillis > maxProofMillis ? ageMillis : Math.min(ageMillis, cycleMillis);
    }
}
