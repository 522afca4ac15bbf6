package dev.tuvalu.serving;

import dev.tuvalu.api.Token;
import dev.tuvalu.shard.FreshnessProof;
import dev.tuvalu.shard.ShardSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Proves how fresh one copy is, on the monotonic clock; whatever is unproved counts as behind.
 *
 * <p>A barrier or a head describes the cluster at some time after it was requested. Once the copy has reached it, the
 * copy is proved as of the <em>request</em>, however long the answer or the steps took. A barrier proves age and lag; a
 * head proves only lag. Confined to the control loop, except for {@link #getProof}.
 */
final class ShardProofs {
    /** The age and lag of a copy without a proof. */
    private static final Duration UNKNOWN_AGE = Duration.ofMillis(Integer.MAX_VALUE);

    private static final int MAX_PENDING_TARGETS = 128;

    /** A source that has not delivered a committed step this long after the owner confirmed it is slow. */
    private static final long SLOW_SOURCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Target(long requestedNanos, long answeredNanos, Predicate<ShardSnapshot> condition) {}

    private final List<Target> barriers = new ArrayList<>();
    private final List<Target> heads = new ArrayList<>();
    private long checkedNanos;
    private volatile FreshnessProof proof;

    ShardProofs(long nowNanos) {
        long unknownNanos = nowNanos - UNKNOWN_AGE.toNanos();
        this.proof = new FreshnessProof(0, unknownNanos, unknownNanos);
        this.checkedNanos = nowNanos;
    }

    /** Converts an age or a lag for a response, rounding up so that the reported bound still holds. */
    static long convertToMillis(long nanos) {
        return Math.clamp(Math.ceilDiv(nanos, 1_000_000), 0, UNKNOWN_AGE.toMillis());
    }

    FreshnessProof getProof() {
        return proof;
    }

    void addBarrier(Token barrier, long requestedNanos, long nowNanos) {
        addTarget(
                barriers, new Target(requestedNanos, nowNanos, snapshot -> barrier.isCoveredBy(snapshot.watermarks())));
    }

    void addHead(long head, long requestedNanos, long nowNanos) {
        addTarget(heads, new Target(requestedNanos, nowNanos, snapshot -> snapshot.version() >= head));
    }

    /** Takes the proofs that {@code snapshot} has reached; returns whether a head has newly become overdue. */
    boolean checkSnapshot(ShardSnapshot snapshot, long nowNanos) {
        long ageProvedNanos = removeReached(barriers, snapshot, proof.ageProvedNanos());
        long lagProvedNanos = removeReached(heads, snapshot, selectLater(proof.lagProvedNanos(), ageProvedNanos));
        if (ageProvedNanos != proof.ageProvedNanos() || lagProvedNanos != proof.lagProvedNanos()) {
            proof = new FreshnessProof(Math.max(proof.version(), snapshot.version()), lagProvedNanos, ageProvedNanos);
        }
        long previousCheckNanos = checkedNanos;
        checkedNanos = nowNanos;
        return heads.stream()
                .anyMatch(head -> nowNanos - head.answeredNanos() > SLOW_SOURCE_NANOS
                        && previousCheckNanos - head.answeredNanos() <= SLOW_SOURCE_NANOS);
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

    private static long removeReached(List<Target> targets, ShardSnapshot snapshot, long provedNanos) {
        long latestNanos = provedNanos;
        for (Iterator<Target> iterator = targets.iterator(); iterator.hasNext(); ) {
            Target target = iterator.next();
            if (target.condition().test(snapshot)) {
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
