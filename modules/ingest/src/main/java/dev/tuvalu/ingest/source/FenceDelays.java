package dev.tuvalu.ingest.source;

import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays new {@link SourceFences fences} while a source is starved: it was refused again after it had read the record of deletions, or
 * that read is slow, as when deletions have overloaded the trainers. A delayed fence is not logged yet, so the batches that pass
 * meanwhile precede its deletion. Confined to its loop.
 *
 * <p>A delay lasts until every starved source has passed, and then for as long again as that took, so that sources get a share of
 * the time and not only one batch. No fence waits for more than one delay, so deletions cannot starve either.
 */
public final class FenceDelays {
    /** Below the timeout of a forwarded batch, after which its sender would report the leader as failed. */
    public static final Duration MAX_DELAY = Duration.ofMillis(1500);

    /** A source is starved once it has not returned for this long after a refusal. */
    private static final Duration SLOW_READ_DURATION = Duration.ofSeconds(1);

    /** A source that has not returned for this long counts as stopped. */
    public static final Duration RETENTION = Duration.ofSeconds(30);

    private static final int MAX_REFUSAL_COUNT = 4096;

    private record Refusal(long observedOffset, long nanos, boolean hasSavedRecords) {}

    private final EventLoop loop;

    /** The latest refusal of each source since its last batch that passed. The oldest is first. */
    private final SequencedMap<String, Refusal> refusals = new LinkedHashMap<>();

    /** The sources of {@link #refusals} that were refused with more than one token. */
    private final Set<String> repeatedNames = new HashSet<>();

    /** The end of the time in which the sources that were starved continue. */
    private long endNanos;

    private @Nullable CompletableFuture<Void> delay;
    private boolean isEndingDelay;

    public FenceDelays(EventLoop loop) {
        this.loop = loop;
        endNanos = loop.getNanos();
    }

    public void recordRefusal(AppendBatchRequest request) {
        String name = request.getBatch().getSource().getName();
        dropOldRefusals();
        Refusal previous = refusals.get(name);
        if (name.isEmpty() || (previous != null && previous.observedOffset() >= request.getObservedOffset())) {
            return;
        }
        refusals.putLast(
                name,
                new Refusal(
                        request.getObservedOffset(),
                        loop.getNanos(),
                        request.getBatch().getSource().getStartOffset() > 0));
        if (previous != null) {
            repeatedNames.add(name);
        }
    }

    /** Records that no fence refuses {@code request}. Returns null, or the delay after which it must be checked again if it adds one. */
    public @Nullable CompletableFuture<Void> admitRequest(AppendBatchRequest request) {
        if (request.hasFence()) {
            return isEndingDelay ? null : findDelay();
        }
        if (!refusals.isEmpty()) {
            recordProgress(request.getBatch().getSource().getName());
        }
        return null;
    }

    public void failDelay(TuvaluException cause) {
        if (delay != null) {
            delay.completeExceptionally(cause);
        }
    }

    private void recordProgress(String name) {
        Refusal refusal = refusals.remove(name);
        if (refusal != null && (repeatedNames.remove(name) || isSlow(refusal))) {
            long nowNanos = loop.getNanos();
            endNanos =
                    nowNanos + Math.min(MAX_DELAY.toNanos(), Math.max(endNanos - nowNanos, nowNanos - refusal.nanos()));
            scheduleEarlyEnd();
        }
    }

    private @Nullable CompletableFuture<Void> findDelay() {
        if (delay == null && (hasStarvedSource() || endNanos - loop.getNanos() > 0)) {
            delay = new CompletableFuture<>();
            scheduleEnd(delay, MAX_DELAY);
            scheduleEarlyEnd();
        }
        return delay;
    }

    private void scheduleEarlyEnd() {
        if (delay != null && !hasStarvedSource()) {
            scheduleEnd(delay, Duration.ofNanos(Math.max(0, endNanos - loop.getNanos())));
        }
    }

    private void scheduleEnd(CompletableFuture<Void> current, Duration duration) {
        loop.schedule(duration, () -> {
            if (!current.isDone()) {
                delay = null;
                endNanos = loop.getNanos();
                // The delayed requests are checked again within this call.
                isEndingDelay = true;
                current.complete(null);
                isEndingDelay = false;
            }
        });
    }

    private boolean hasStarvedSource() {
        dropOldRefusals();
        return !repeatedNames.isEmpty() || refusals.values().stream().anyMatch(this::isSlow);
    }

    /** One refusal does not show that a source without a saved record will return. */
    private boolean isSlow(Refusal refusal) {
        return refusal.hasSavedRecords() && loop.getNanos() - refusal.nanos() > SLOW_READ_DURATION.toNanos();
    }

    private void dropOldRefusals() {
        while (!refusals.isEmpty()
                && (refusals.size() > MAX_REFUSAL_COUNT
                        || loop.getNanos() - refusals.firstEntry().getValue().nanos() > RETENTION.toNanos())) {
            repeatedNames.remove(refusals.pollFirstEntry().getKey());
        }
    }
}
