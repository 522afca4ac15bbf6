package dev.tuvalu.ingest.partition;

import java.util.ArrayDeque;
import java.util.Deque;

/** Measures how long the oldest untrained batch of a partition has waited under this leader. Heartbeats do not count. */
final class BacklogAge {
    /** The samples are this fraction of the age apart, so that their number grows with its logarithm. */
    private static final int SAMPLES_PER_AGE = 32;

    private record Sample(long endBytes, long commitNanos) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /** Records the backlog after a commit or a report of training, and returns a lower bound of its age. */
    long updateAgeNanos(Backlog backlog, long nowNanos) {
        long endBytes = backlog.getEnd().getSizeBytes();
        while (!samples.isEmpty() && samples.getFirst().endBytes() <= endBytes - backlog.getSizeBytes()) {
            samples.removeFirst();
        }
        long ageNanos = samples.isEmpty() ? 0 : nowNanos - samples.getFirst().commitNanos();
        if (backlog.getSizeBytes() > 0
                && (samples.isEmpty() || nowNanos - samples.getLast().commitNanos() > ageNanos / SAMPLES_PER_AGE)) {
            samples.add(new Sample(endBytes, nowNanos));
        }
        return ageNanos;
    }
}
