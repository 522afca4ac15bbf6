package dev.tuvalu.shard.read;

import dev.tuvalu.api.Token;
import dev.tuvalu.shard.ShardReadView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Proves how fresh one copy is, on the monotonic clock; whatever is unproved counts as behind.
 *
 * <p>A barrier or a head describes the cluster at some time after it was requested. Once the copy has reached it, the
 * copy is proved as of the <em>request</em>, however long the response or the steps took. A barrier proves age and lag; a
 * head proves only lag. Confined to the control loop, except for {@link #getProof}.
 */
final class ShardProofs {

    private static final int MAX_PENDING_TARGETS = 128;

    /** A starting node uses no head for this long unless it has a barrier, so a healthy copy never has an unknown age. */
    private static final Duration BARRIER_GRACE = Duration.ofSeconds(10);

    private record Target(long requestedNanos, Predicate<ShardReadView> condition) {}

    private final List<Target> barriers = new ArrayList<>();
    private final List<Target> heads = new ArrayList<>();

    private final long startNanos;
    private volatile FreshnessProof proof;

    ShardProofs(long nowNanos) {
        long unknownNanos = nowNanos - FreshnessProof.UNKNOWN_AGE.toNanos();
        this.proof = new FreshnessProof(0, unknownNanos, unknownNanos);
        this.startNanos = nowNanos;
    }

    FreshnessProof getProof() {
        return proof;
    }

    void addBarrier(Token barrier, long requestedNanos) {
        addTarget(barriers, new Target(requestedNanos, readView -> barrier.isCoveredBy(readView.watermarks())));
    }

    void addHead(long head, long requestedNanos) {
        addTarget(heads, new Target(requestedNanos, readView -> readView.version() >= head));
    }

    /** Takes the proofs that {@code snapshot} has reached. */
    void checkReadView(ShardReadView readView, long nowNanos) {
        long ageProvedNanos = removeReached(barriers, readView, proof.ageProvedNanos());
        if (ageProvedNanos - startNanos < 0 && nowNanos - startNanos < BARRIER_GRACE.toNanos()) {
            return;
        }
        long lagProvedNanos = removeReached(heads, readView, selectLater(proof.lagProvedNanos(), ageProvedNanos));
        if (ageProvedNanos != proof.ageProvedNanos() || lagProvedNanos != proof.lagProvedNanos()) {
            proof = new FreshnessProof(Math.max(proof.version(), readView.version()), lagProvedNanos, ageProvedNanos);
        }
    }

    private static void addTarget(List<Target> targets, Target target) {
        if (targets.size() == MAX_PENDING_TARGETS) {
            // Dropping every second target only makes a later proof more conservative.
            for (int index = targets.size() - 1; index > 0; index -= 2) {
                targets.remove(index);
            }
        }
        targets.add(target);
    }

    private static long removeReached(List<Target> targets, ShardReadView readView, long provedNanos) {
        long latestNanos = provedNanos;
        for (Iterator<Target> iterator = targets.iterator(); iterator.hasNext(); ) {
            Target target = iterator.next();
            if (target.condition().test(readView)) {
                latestNanos = selectLater(latestNanos, target.requestedNanos());
                iterator.remove();
            }
        }
        return latestNanos;
    }

    private static long selectLater(long firstNanos, long secondNanos) {
        return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
    }
}
