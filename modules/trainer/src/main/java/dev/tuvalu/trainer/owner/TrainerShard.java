package dev.tuvalu.trainer.owner;

import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardReadView;
import dev.tuvalu.shard.replication.FollowRoute;
import dev.tuvalu.shard.replication.ShardFollower;
import dev.tuvalu.trainer.TrainerContext;
import org.jspecify.annotations.Nullable;

/** One shard on a trainer: its copy either follows the owner as a standby or is owned here. Confined to its loop. */
public final class TrainerShard {
    private final TrainerContext context;
    private final ShardCopy copy;
    private final DeltaLogServer logServer;
    private @Nullable ShardFollower follower;
    private volatile @Nullable Ownership ownership;
    private volatile long retainedVersion = -1;

    public TrainerShard(TrainerContext context, ShardCopy copy, DeltaLogServer logServer) {
        this.context = context;
        this.copy = copy;
        this.logServer = logServer;
    }

    public ShardCopy getCopy() {
        return copy;
    }

    /** Returns the current ownership, or null for a standby. Thread-safe. */
    @Nullable
    public Ownership getOwnership() {
        return ownership;
    }

    /** Makes {@link #isRetained} true until the copy changes after the tasks that are queued on its loop. Thread-safe. */
    public void retainCopy() {
        retainedVersion = Long.MAX_VALUE;
        copy.getLoop().execute(() -> retainedVersion = copy.getVersion());
    }

    /** Thread-safe. */
    public boolean isRetained() {
        ShardReadView readView = copy.getReadView();
        return readView != null && readView.version() <= retainedVersion;
    }

    public void updateAssignment(ShardAssignment assignment) {
        Ownership current = ownership;
        boolean isOwner = assignment.getOwner().equals(context.node().name());
        copy.getMemoryGuard().setOwned(isOwner);
        if (!isOwner) {
            followOwner(assignment.getOwner());
        } else if (current == null || current.getEpoch() != assignment.getEpoch()) {
            stopFollowing();
            stopOwning();
            var next = new Ownership(context, copy, assignment.getEpoch());
            ownership = next;
            logServer.addLog(copy.getShard(), next.getDeltaLog());
            next.start();
        }
    }

    public void stop() {
        stopFollowing();
        stopOwning();
        copy.discardState();
    }

    private void followOwner(String owner) {
        stopOwning();
        if (follower == null) {
            follower = new ShardFollower(context.node(), context.cluster(), copy);
        }
        follower.updateRoute(FollowRoute.createDirectRoute(owner));
    }

    private void stopFollowing() {
        if (follower != null) {
            follower.stop();
            follower = null;
        }
    }

    private void stopOwning() {
        Ownership current = ownership;
        if (current != null) {
            logServer.removeLog(copy.getShard(), current.getDeltaLog());
            current.stop();
            ownership = null;
        }
    }
}
