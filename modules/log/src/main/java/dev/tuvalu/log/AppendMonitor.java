package dev.tuvalu.log;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.WriterLoad;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.RecentDurations;
import dev.tuvalu.core.storage.LedgerStore;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A ledger store that times the appends of one process. An append to unreachable storage nodes fails only after
 * seconds, so the process reports how long it has waited, and the controller compares that with the other writers.
 *
 * <p>Appends are timed where they complete, so a busy event loop does not look like slow storage. Thread-safe.
 */
final class AppendMonitor extends AppendInterceptor {
    /** A latency is remembered for this multiple of itself, which spans the next appends of equally slow storage. */
    private static final int LATENCY_RETENTION_FACTOR = 4;

    /** Compared by identity. */
    private final class Append {
        final long startNanos = clockNanos.getAsLong();
        final int byteCount;

        /** The entries of a checkpoint are large, and no event waits for them. */
        final boolean isLogEntry;

        Append(LedgerLabel label, int byteCount) {
            this.byteCount = byteCount;
            this.isLogEntry = label.path().startsWith(Log.PATH_PREFIX);
        }
    }

    private final LongSupplier clockNanos;
    private final SequencedSet<Append> pendingAppends = new LinkedHashSet<>();
    private final RecentDurations logAppends;

    /** The first append that has failed since the latest success. */
    private @Nullable Append failedAppend;

    private long peakLatencyNanos;
    private long succeededAtNanos;

    AppendMonitor(LedgerStore ledgers, LongSupplier clockNanos) {
        super(ledgers);
        this.clockNanos = clockNanos;
        this.succeededAtNanos = clockNanos.getAsLong();
        this.logAppends = new RecentDurations(succeededAtNanos);
    }

    /** Returns for how long appends have been pending or failing without any success. A queue that advances is no stall. */
    synchronized Duration getStall() {
        return Comparators.min(
                getTimeSinceSuccess(),
                Comparators.max(
                        getAge(failedAppend), getAge(pendingAppends.isEmpty() ? null : pendingAppends.getFirst())));
    }

    /** Returns the peak latency of successful appends, which decays linearly to zero. */
    synchronized Duration getRecentLatency() {
        return Duration.ofNanos(computeDecayedPeak(clockNanos.getAsLong()));
    }

    synchronized WriterLoad describeLoad() {
        long nowNanos = clockNanos.getAsLong();
        long[] pendingStartNanos = pendingAppends.stream()
                .filter(append -> append.isLogEntry)
                .mapToLong(append -> append.startNanos)
                .toArray();
        return WriterLoad.newBuilder()
                .setAppendMicros(logAppends.computeRootMeanSquareMicros(nowNanos, pendingStartNanos))
                .setAppendedBytesPerSecond(logAppends.computeBytesPerSecond(nowNanos))
                .build();
    }

    synchronized Duration getTimeSinceSuccess() {
        return Duration.ofNanos(clockNanos.getAsLong() - succeededAtNanos);
    }

    /** Returns whether the append that completed last has failed. */
    synchronized boolean isFailing() {
        return failedAppend != null;
    }

    /** A process that is cut off from the storage nodes gets no ledger to append to, so that failure counts as an append's. */
    @Override
    public CompletableFuture<LedgerWriter> create(LedgerLabel label) {
        var attempt = new Append(label, 0);
        CompletableFuture<LedgerWriter> result = super.create(label);
        var _ = result.whenComplete((_, error) -> {
            if (error != null && EventLoop.unwrapFailure(error) instanceof EnsembleUnreachableException) {
                recordCompletion(attempt, /* succeeded= */ false);
            }
        });
        return result;
    }

    @Override
    protected CompletableFuture<Long> interceptAppend(LedgerLabel label, LedgerWriter writer, ByteString entry) {
        Append append = recordStart(new Append(label, entry.size()));
        CompletableFuture<Long> result = writer.append(entry);
        var _ = result.whenComplete((_, error) -> recordCompletion(append, error == null));
        return result;
    }

    private synchronized Append recordStart(Append append) {
        pendingAppends.add(append);
        return append;
    }

    private synchronized void recordCompletion(Append append, boolean succeeded) {
        pendingAppends.remove(append);
        long nowNanos = clockNanos.getAsLong();
        if (append.isLogEntry) {
            logAppends.recordOperation(append.startNanos, nowNanos, succeeded ? append.byteCount : 0);
        }
        if (succeeded) {
            peakLatencyNanos = Math.max(computeDecayedPeak(nowNanos), nowNanos - append.startNanos);
            succeededAtNanos = nowNanos;
            failedAppend = null;
        } else if (failedAppend == null) {
            failedAppend = append;
        }
    }

    private long computeDecayedPeak(long nowNanos) {
        return Math.max(0, peakLatencyNanos - (nowNanos - succeededAtNanos) / LATENCY_RETENTION_FACTOR);
    }

    private Duration getAge(@Nullable Append append) {
        return append == null ? Duration.ZERO : Duration.ofNanos(clockNanos.getAsLong() - append.startNanos);
    }
}
