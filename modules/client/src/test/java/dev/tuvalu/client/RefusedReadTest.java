package dev.tuvalu.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Sends 10,000 reads per second to two replicas, on a virtual clock. */
class RefusedReadTest {
    private static final long INTERVAL_NANOS = 100_000;
    private static final int ROUND_TRIP_MILLIS = 8;

    private final TuvaluException refusal = new TuvaluException(ErrorCode.OVERLOADED, "The queue is full");

    private record Task(long dueNanos, Runnable action) {}

    private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private final ClientRuntime runtime =
            Reflection.newProxy(ClientRuntime.class, (_, method, arguments) -> switch (method.getName()) {
                case "getNanos", "getWallClockMillis" -> nowNanos;
                case "getRandom" -> random;
                case "scheduleTask" -> scheduleTask((long) arguments[0], (Runnable) arguments[1]);
                default -> Reflection.newProxy(NodeCalls.class, (_, _, _) -> new CompletableFuture<>());
            });
    private final List<Endpoint> replicas = List.of(new Endpoint(runtime, "first"), new Endpoint(runtime, "second"));
    private final ReadRouter<String> router = new ReadRouter<>(
            runtime,
            FakeCluster.createSettings().setMinHedgeDelay(Duration.ofMillis(20)).build(),
            () -> new EndpointGroup(runtime, replicas, replicas),
            _ -> 0);
    private final List<Long> latencies = new ArrayList<>();
    private int attemptCount;

    @Test
    void movesEveryRefusedReadToAReplicaWithCapacity() {
        sendReads(20_000, replica -> replica.equals(replicas.getFirst()) ? failedFuture(refusal) : completedFuture(""));

        assertThat(latencies).hasSize(20_000).allMatch(nanos -> nanos < MILLISECONDS.toNanos(25));
    }

    @Test
    void addsFewAttemptsAndFewLateResponsesWhileAllReplicasRefuse() {
        sendReads(100_000, _ -> random.nextInt(4) == 0 ? failedFuture(refusal) : completedFuture(""));

        assertThat(attemptCount).isLessThan(110_000);
        assertThat(latencies).hasSizeGreaterThan(75_000);
        assertThat(latencies.stream().filter(nanos -> nanos > MILLISECONDS.toNanos(30)))
                .hasSizeLessThan(latencies.size() / 100);
    }

    @Test
    void limitsTheLateRetriesOfSlowRefusalsOnOverloadedReplicas() {
        sendReads(
                200_000, _ -> random.nextInt(20) == 0 ? delayOutcome(failedFuture(refusal), 11) : completedFuture(""));

        assertThat(latencies.stream().filter(nanos -> nanos > MILLISECONDS.toNanos(25)))
                .isNotEmpty()
                .hasSizeLessThan(latencies.size() / 100);
    }

    @Test
    void keepsHedgesForAPausedReplicaWhileRetriesUseTheBudget() {
        sendReads(20_000, _ -> random.nextBoolean() ? failedFuture(refusal) : completedFuture(""));

        assertThat(router.createPolicy(0).budget().tryAcquireAttempt(CallPolicy.RESERVED_HEDGES))
                .isTrue();
    }

    /** The outcome of each attempt arrives a round trip after {@code respond} has determined it. */
    private void sendReads(int readCount, Function<Endpoint, CompletableFuture<String>> respond) {
        for (int index = 0; index < readCount; index++) {
            long startNanos = nowNanos;
            var _ = RetryingCall.startCall(runtime, router.createPolicy(0), CallListener.NONE, replica -> {
                        attemptCount++;
                        return delayOutcome(respond.apply(replica), ROUND_TRIP_MILLIS);
                    })
                    .thenRun(() -> latencies.add(nowNanos - startNanos));
            advanceTime(INTERVAL_NANOS);
        }
        advanceTime(MILLISECONDS.toNanos(100));
    }

    private CompletableFuture<String> delayOutcome(CompletableFuture<String> outcome, int millis) {
        var delayed = new CompletableFuture<String>();
        Futures.addCallback(
                outcome,
                (response, error) -> tasks.add(new Task(nowNanos + MILLISECONDS.toNanos(millis), () -> {
                    var _ = error == null ? delayed.complete(response) : delayed.completeExceptionally(error);
                })));
        return delayed;
    }

    private ClientRuntime.Timer scheduleTask(long delayNanos, Runnable action) {
        var task = new Task(nowNanos + delayNanos, action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    private void advanceTime(long nanos) {
        long endNanos = nowNanos + nanos;
        while (!tasks.isEmpty() && tasks.element().dueNanos <= endNanos) {
            Task task = tasks.remove();
            nowNanos = task.dueNanos;
            task.action.run();
        }
        nowNanos = endNanos;
    }
}
