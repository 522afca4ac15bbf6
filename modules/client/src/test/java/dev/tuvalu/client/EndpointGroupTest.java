package dev.tuvalu.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class EndpointGroupTest {
    static final ClientRuntime RUNTIME =
            new GrpcRuntime(FakeCluster.createSettings().build());

    private final Endpoint first = createEndpoint();
    private final Endpoint second = createEndpoint();
    private final EndpointGroup group = new EndpointGroup(RUNTIME, List.of(first, second), List.of(first, second));

    @AfterEach
    void closeEndpoints() {
        group.allEndpoints().forEach(Endpoint::close);
    }

    @RepeatedTest(10)
    void prefersAnotherNodeToThePreviousOneAndThatToSuspectedOne() {
        assertThat(group.selectEndpoint(first, List.of())).isSameAs(second);
        second.markSuspected();
        assertThat(group.selectEndpoint(first, List.of())).isSameAs(first);
    }

    @Test
    void selectsTheLastResponderWhenAllAreSuspected() {
        second.startCall(_ -> completedFuture("response")).join();
        first.markSuspected();
        second.markSuspected();
        assertThat(group.selectEndpoint(second, List.of())).isSameAs(second);
    }

    @Test
    void neverSelectsExcludedNode() {
        second.markSuspected();
        assertThat(group.selectEndpoint(first, List.of(first))).isSameAs(second);
        assertThat(group.selectEndpoint(first, List.of(first, second))).isNull();
    }

    @Test
    void suspectsLateNodeOnlyIfItSentNoOtherResponse() {
        long startNanos = System.nanoTime();
        second.startCall(_ -> completedFuture("response")).join();
        first.markSuspectedIfNoResponseSince(startNanos);
        second.markSuspectedIfNoResponseSince(startNanos);
        assertThat(first.isSuspected()).isTrue();
        assertThat(second.isSuspected()).isFalse();
    }

    /** No test calls the node, so it is never connected to. */
    static Endpoint createEndpoint() {
        return new Endpoint(RUNTIME, "http://127.0.0.1:1");
    }
}
