package dev.tuvalu.simulation;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AddFingerprintsRequest;
import dev.tuvalu.api.v1.AppendEventsRequest;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.EventEntries;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.ReadEventsRequest;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.follow.ClusterCalls;
import dev.tuvalu.follow.FollowProgress;
import dev.tuvalu.follow.FollowRuntime;
import dev.tuvalu.follow.Follower;
import dev.tuvalu.frontend.NodeServices;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Two simulated clusters whose times advance together, and the processes outside them. {@link FaithfulCopy} is checked throughout. */
final class ClusterPair {
    private static final Duration SLICE = Duration.ofMillis(2);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private record Task(long dueNanos, long sequence, Runnable action) {}

    final Scenario source;
    final Scenario target;
    final RandomGenerator random;

    /** The share of calls whose request is delayed beyond their timeout, and the same share whose response is lost. */
    double faultProbability;

    private final FaithfulCopy invariant;
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
    private long nanos;
    private long taskCount;

    ClusterPair(long seed, Scenario source, Scenario target) {
        this.source = source;
        this.target = target;
        random = new SplittableRandom(seed);
        invariant = new FaithfulCopy(source.cluster.getHistory(), target.cluster.getHistory());
    }

    void schedule(Duration delay, Runnable action) {
        tasks.add(new Task(nanos + delay.toNanos(), taskCount++, action));
    }

    void runFor(Duration duration) {
        long endNanos = nanos + duration.toNanos();
        runUntil(() -> nanos >= endNanos);
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineNanos = nanos + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (nanos > deadlineNanos) {
                throw new AssertionError("The condition does not hold after timeout=" + TIMEOUT);
            }
            source.simulator.runFor(SLICE);
            target.simulator.runFor(SLICE);
            nanos += SLICE.toNanos();
            invariant.checkNewEntries();
            while (!tasks.isEmpty() && tasks.element().dueNanos() <= nanos) {
                tasks.remove().action().run();
            }
        }
    }

    /** Makes one attempt at a random node of the role. */
    <T> CompletableFuture<T> callNode(Scenario scenario, Role role, Function<NodeServices, CompletableFuture<T>> call) {
        var result = new CompletableFuture<T>();
        schedule(
                CALL_TIMEOUT,
                () -> result.completeExceptionally(
                        new TuvaluException(ErrorCode.UNAVAILABLE, "The call has timed out")));
        Duration delay = random.nextDouble() < faultProbability
                ? CALL_TIMEOUT.multipliedBy(random.nextInt(1, 4))
                : Duration.ZERO;
        boolean losesResponse = random.nextDouble() < faultProbability;
        schedule(delay, () -> {
            var _ = scenario.cluster.drawNode(role).callService(call).whenComplete((value, error) -> {
                if (!losesResponse) {
                    schedule(
                            Duration.ZERO,
                            error == null ? () -> result.complete(value) : () -> result.completeExceptionally(error));
                }
            });
        });
        return result;
    }

    /** One process of {@code tuvalu follow}. */
    final class Command implements FollowRuntime {
        /** The process is killed before it makes this many further blocking calls. */
        int remainingCallCount = Integer.MAX_VALUE;

        private boolean isKilled;

        Follower startFollower() {
            return Follower.startFollower(new Calls(source), new Calls(target), this);
        }

        void kill() {
            isKilled = true;
        }

        @Override
        public void execute(Runnable task) {
            runLater(Duration.ZERO, task);
        }

        @Override
        public void scheduleRetry(Runnable task) {
            runLater(Duration.ofMillis(100), task);
        }

        private void runLater(Duration delay, Runnable task) {
            schedule(delay, () -> {
                if (!isKilled) {
                    task.run();
                }
            });
        }

        @Override
        public <T> T callUntilSuccess(Supplier<CompletableFuture<T>> call) {
            if (remainingCallCount-- == 0) {
                kill();
                throw new CancellationException();
            }
            long deadlineNanos = nanos + TIMEOUT.toNanos();
            while (true) {
                CompletableFuture<T> result = call.get();
                runUntil(result::isDone);
                if (!result.isCompletedExceptionally()
                        || nanos > deadlineNanos
                        || !(EventLoop.unwrapFailure(result.exceptionNow()) instanceof TuvaluException failure
                                && (failure.getCode() == ErrorCode.UNAVAILABLE
                                        || failure.getCode() == ErrorCode.OVERLOADED))) {
                    return result.join();
                }
                runFor(Duration.ofMillis(20));
            }
        }

        @Override
        public void waitUntilDone(CompletableFuture<?> future, FollowProgress progress) {
            runUntil(future::isDone);
            future.join();
        }

        @Override
        public long getNanos() {
            return nanos;
        }

        @Override
        public String createBatchId() {
            return "update-" + random.nextLong();
        }
    }

    private final class Calls implements ClusterCalls {
        private final Scenario scenario;
        private Topology topology = Topology.getDefaultInstance();

        Calls(Scenario scenario) {
            this.scenario = scenario;
        }

        @Override
        public Topology getTopology() {
            return topology;
        }

        @Override
        public CompletableFuture<Topology> fetchTopology() {
            return callNode(
                            scenario,
                            Role.INGEST,
                            services -> CompletableFuture.completedFuture(
                                    services.admin().getTopology()))
                    .thenApply(fetched -> topology = fetched);
        }

        @Override
        public CompletableFuture<TokenResponse> createBarrier() {
            return callNode(scenario, Role.INGEST, services -> services.ingest().createBarrier());
        }

        @Override
        public CompletableFuture<OperationState> readOperationState(String minToken) {
            var request = SnapshotPartRequest.newBuilder()
                    .setShard(topology.getShardCount())
                    .setMinToken(minToken)
                    .setLifecycleOnly(true)
                    .build();
            return callNode(scenario, Role.TRAINER, services -> services.admin().readSnapshotPart(request))
                    .thenApply(part -> part.getLifecycle().getOperationState());
        }

        @Override
        public CompletableFuture<SourceList> listSources() {
            return callNode(scenario, Role.INGEST, services -> services.ingest().listSources());
        }

        @Override
        public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
            return callNode(scenario, Role.INGEST, services -> services.ingest().updateSources(request));
        }

        @Override
        public CompletableFuture<EventEntries> readEvents(ReadEventsRequest request) {
            return callNode(scenario, Role.INGEST, services -> services.ingest().readEvents(request));
        }

        @Override
        public CompletableFuture<TokenResponse> appendEvents(AppendEventsRequest request) {
            return callNode(scenario, Role.INGEST, services -> services.ingest().appendEvents(request));
        }

        @Override
        public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
            return callNode(scenario, Role.INGEST, services -> services.ingest().deleteRows(request));
        }

        @Override
        public CompletableFuture<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
            return callNode(scenario, Role.INGEST, services -> services.ingest().readFingerprints(request));
        }

        @Override
        public CompletableFuture<TokenResponse> addFingerprints(AddFingerprintsRequest request) {
            return callNode(scenario, Role.INGEST, services -> services.ingest().addFingerprints(request));
        }
    }
}
