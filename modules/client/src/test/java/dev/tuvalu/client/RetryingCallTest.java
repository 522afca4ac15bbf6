package dev.tuvalu.client;

import static dev.tuvalu.client.FakeCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.RetryBudget;
import dev.tuvalu.api.TuvaluException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetryingCallTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refundsARefusedReadsRetryOnlyIfAReplicaWithoutRefusalsServesIt(boolean usesOtherReplica)
            throws InterruptedException {
        var budget = new RetryBudget(1, 1, () -> 0);
        var isFirstAttempt = new AtomicBoolean(true);
        try (var cluster = new FakeCluster();
                var runtime = new GrpcRuntime(FakeCluster.createSettings().build());
                var first = new Endpoint(
                        runtime, cluster.addNode("replica-0", "replica").getUrl());
                var second = new Endpoint(
                        runtime, cluster.addNode("replica-1", "replica").getUrl())) {
            var policy = new CallPolicy<String>(
                    "replica",
                    (previous, _) -> previous != null && usesOtherReplica ? second : first,
                    budget,
                    /* failsFast= */ true,
                    TIMEOUT.toNanos(),
                    TIMEOUT.toNanos(),
                    new CallPolicy.Feedback<>() {});

            CompletableFuture<String> call = RetryingCall.startCall(
                    runtime,
                    policy,
                    CallListener.NONE,
                    _ -> isFirstAttempt.getAndSet(false)
                            ? CompletableFuture.failedFuture(new TuvaluException(ErrorCode.OVERLOADED, "refused"))
                            : CompletableFuture.completedFuture("response"));

            assertThat(call).succeedsWithin(TIMEOUT);
            // The budget is updated after the result.
            if (usesOtherReplica) {
                await().atMost(TIMEOUT).until(budget::tryAcquireAttempt);
            } else {
                Thread.sleep(100);
                assertThat(budget.tryAcquireAttempt()).isFalse();
            }
        }
    }
}
