package dev.tuvalu.ingest.clock;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.ingest.proto.ClockSample.Leadership;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * One leadership's use of its node's {@link SwipeClock}: it holds batches until the leadership is confirmed, and acknowledgements until
 * every leader's clock has passed their times. The public methods are confined to the partition's loop.
 */
public final class LeaderClock {
    /** That of a forwarded batch. The sender then repeats the batch. */
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);

    /** A further sample can end a wait early, so a longer wait requests one, and is checked at this interval. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    /** Every time is above this one, so a wait for it needs only the confirmations. */
    private static final long NO_TIME = Long.MIN_VALUE;

    private record Wait(long time, long deadlineNanos, CompletableFuture<Void> result) {}

    private final ClockExchange exchange;
    private final SwipeClock clock;
    private final Scope scope;
    private final int partition;
    private final Leadership leadership;
    private final Set<Integer> unconfirmedPartitions = new ConcurrentSkipListSet<>();
    private final ArrayDeque<Wait> waits = new ArrayDeque<>();
    private final boolean hasStartedEnabled;
    private boolean hasCommitted;
    private boolean hasExactTimes;
    private boolean isCheckScheduled;

    /**
     * @param latestTime the highest time in the log below {@code startOffset}
     * @param repairUnixMillis the time of the log's latest repair, or 0
     */
    public LeaderClock(
            ClockExchange exchange,
            Scope scope,
            int partition,
            long startOffset,
            long latestTime,
            long repairUnixMillis) {
        this.exchange = exchange;
        this.clock = exchange.getClock();
        this.scope = scope;
        this.partition = partition;
        this.leadership = Leadership.newBuilder()
                .setPartition(partition)
                .setRepairTimestamp(repairUnixMillis)
                .setStartOffset(startOffset)
                .build();
        IntStream.range(0, exchange.getPartitionCount())
                .filter(other -> other != partition)
                .forEach(unconfirmedPartitions::add);
        if (SwipeTime.isExact(latestTime)) {
            exchange.enableExactTimes();
        }
        this.hasStartedEnabled = exchange.isEnabled();
        // A repaired log may have lost trained times. They are below the Unix time, because a cluster's clock starts at
        // 0.
        clock.advanceTo(
                Math.max(SwipeTime.computeEndNanos(latestTime), TimeUnit.MILLISECONDS.toNanos(repairUnixMillis)));
    }

    public void recordCommit() {
        if (!hasCommitted) {
            hasCommitted = true;
            clock.addOwnLeadership(leadership);
            exchange.collectConfirmations(this);
            checkWaits();
        }
    }

    /** The finalization of an upgrade leaves a leader ready, although it then needs confirmations too. Thread-safe. */
    public boolean isReady() {
        return !hasStartedEnabled || isConfirmed();
    }

    /** Returns whether a batch of events must first {@link #awaitConfirmation}. */
    public boolean isAwaitingConfirmation() {
        if (!hasExactTimes && exchange.isEnabled()) {
            // A waiting batch must not be overtaken.
            hasExactTimes = isUsable() && waits.isEmpty();
            return !hasExactTimes;
        }
        return false;
    }

    public boolean hasExactTimes() {
        return hasExactTimes;
    }

    public long readExactTime() {
        return SwipeTime.encodeExactTime(clock.readNanos());
    }

    public CompletableFuture<Void> awaitConfirmation() {
        exchange.requestRound();
        return addWait(NO_TIME);
    }

    /** Returns whether no leader can give a later batch an exact time at or below {@code time}. */
    public boolean hasPassed(long time) {
        return !SwipeTime.isExact(time) || clock.computeDelayNanos(time) == 0;
    }

    /** Completes once {@link #hasPassed}. The times of successive calls must not fall. */
    public CompletableFuture<Void> awaitTime(long time) {
        return addWait(time);
    }

    /** Called after the scope's cancellation. */
    public void failWaits(TuvaluException cause) {
        for (Wait wait = waits.poll(); wait != null; wait = waits.poll()) {
            wait.result().completeExceptionally(cause);
        }
    }

    boolean isStopped() {
        return scope.isCancelled();
    }

    boolean isConfirmed() {
        return unconfirmedPartitions.isEmpty();
    }

    boolean needsPartition(int other) {
        return unconfirmedPartitions.contains(other);
    }

    void addConfirmations(Set<Integer> partitions) {
        if (unconfirmedPartitions.removeAll(partitions) && isConfirmed()) {
            scope.execute(this::checkWaits);
        }
    }

    private boolean isUsable() {
        return hasCommitted && isConfirmed();
    }

    private CompletableFuture<Void> addWait(long time) {
        if (isStopped()) {
            return CompletableFuture.failedFuture(
                    new TuvaluException(ErrorCode.UNAVAILABLE, "The node no longer leads partition=" + partition));
        }
        var wait = new Wait(time, scope.getNanos() + WAIT_TIMEOUT.toNanos(), new CompletableFuture<>());
        waits.add(wait);
        scheduleCheck();
        return wait.result();
    }

    private void checkWaits() {
        while (!waits.isEmpty()) {
            if (isUsable() && hasPassed(waits.element().time())) {
                hasExactTimes = true;
                waits.remove().result().complete(null);
            } else if (scope.getNanos() - waits.element().deadlineNanos() >= 0) {
                waits.remove().result().completeExceptionally(createTimeoutError());
            } else {
                scheduleCheck();
                return;
            }
        }
    }

    private void scheduleCheck() {
        if (isCheckScheduled) {
            return;
        }
        isCheckScheduled = true;
        long delayNanos = isUsable() ? clock.computeDelayNanos(waits.element().time()) : Long.MAX_VALUE;
        if (delayNanos > POLL_INTERVAL.toNanos()) {
            exchange.requestRound();
        }
        scope.schedule(Duration.ofNanos(Math.min(delayNanos, POLL_INTERVAL.toNanos())), () -> {
            isCheckScheduled = false;
            checkWaits();
        });
    }

    private TuvaluException createTimeoutError() {
        return new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "The leader of partition=%d cannot order its events, because it has no recent clock sample from the leaders of partitions=%s"
                        .formatted(
                                partition,
                                isConfirmed() ? Set.of(clock.findLowestPartition()) : unconfirmedPartitions));
    }
}
