package dev.tuvalu.table.dormant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The pending generations of one segment, which one task at a time writes in the order of their steps. A generation that a later one
 * has replaced gets no file. A slow or nearly full disk therefore writes a segment less often, instead of falling behind. Thread-safe.
 */
final class RewriteQueue {
    record Rewrite(int slot, Generation generation, Generation.Pending pending) {}

    /**
     * The generations that a pending one is computed from.
     *
     * @param pending that generation, and those without a file that it replaces
     * @param written those at which the chains end
     */
    record Ancestry(Set<Generation> pending, List<Generation> written) {
        static Ancestry collectAncestry(Generation generation) {
            var ancestry = new Ancestry(new HashSet<>(), new ArrayList<>());
            Deque<Generation> remaining = new ArrayDeque<>(List.of(generation));
            while (!remaining.isEmpty()) {
                Generation next = remaining.pop();
                if (next.source instanceof Generation.Pending source) {
                    ancestry.pending.add(next);
                    source.sources().forEach(level -> remaining.push(level.generation()));
                } else {
                    ancestry.written.add(next);
                }
            }
            return ancestry;
        }

        long sumFileBytes(RowShape shape) {
            return written.stream()
                    .filter(generation -> generation.rowCount > 0)
                    .mapToLong(generation -> new FileLayout(shape, generation.rowCount).getFileBytes())
                    .sum();
        }
    }

    private final List<Rewrite> rewrites = new ArrayList<>();
    private boolean hasTask;

    /** Returns whether the caller must start the task. */
    synchronized boolean addRewrite(Rewrite rewrite) {
        rewrite.pending().sources().forEach(source -> source.generation().isReplaced = true);
        rewrites.add(rewrite);
        boolean needsTask = !hasTask;
        hasTask = true;
        return needsTask;
    }

    /** Returns the next generation that needs a file. Without one, the task must end. */
    synchronized Optional<Rewrite> findNextRewrite() {
        Optional<Rewrite> next = rewrites.stream()
                .filter(rewrite -> !rewrite.generation().isReplaced)
                .findFirst();
        hasTask = next.isPresent();
        return next;
    }

    /** Returns the generations whose digest is requested and not computed yet, in the order of their steps. */
    synchronized List<Generation> listDigestRequests() {
        return rewrites.stream()
                .map(Rewrite::generation)
                .filter(generation -> generation.isDigestRequested && !generation.digest.isDone())
                .toList();
    }

    /** Removes the rewrites of {@code generations}, and returns them in the order of their steps. */
    synchronized List<Rewrite> removeRewrites(Set<Generation> generations) {
        List<Rewrite> removed = new ArrayList<>();
        rewrites.removeIf(rewrite -> generations.contains(rewrite.generation()) && removed.add(rewrite));
        return removed;
    }
}
