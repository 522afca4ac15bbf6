package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeResponseTest {
    private static final int CALL_COUNT = 10;
    private static final int ESTIMATED_CALL_BYTES = (16 + 64) << 10;

    @AutoClose
    private ServerFixture fixture;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(directory, Map.of("frontend.max_in_flight_size", "2MiB"));
        fixture.node.precondition = new CompletableFuture<>();
    }

    @Test
    void waitingCallsShareTheNextListOfSources() {
        List<CompletableFuture<SourceList>> calls = startCalls();
        assertThat(fixture.node.requests).hasSize(1);
        fixture.node.sources = createList(1);

        fixture.node.precondition.complete(null);

        assertThat(calls.stream().map(CompletableFuture::join))
                .filteredOn(createList(1)::equals)
                .hasSize(CALL_COUNT - 1);
        assertThat(fixture.node.requests).hasSize(2);
    }

    /** While the other calls hold their estimates, the budget has no space for a list. */
    @Test
    void responseBeyondItsEstimateIsRefusedUnlessTheBudgetHoldsIt() {
        fixture.node.sources =
                createList(1 << 20).toBuilder().mergeFrom(createList(1 << 20)).build();
        List<CompletableFuture<SourceList>> calls = startCalls();

        fixture.node.precondition.complete(null);

        await().atMost(TIMEOUT).until(() -> calls.stream().allMatch(CompletableFuture::isDone));
        assertThat(fixture.metrics
                        .get("tuvalu.api.errors")
                        .tags("operation", "sources", "code", "OVERLOADED")
                        .counter()
                        .count())
                .isPositive();
        await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() == 0);
        assertThat(fixture.grpc.listSources().join()).isEqualTo(fixture.node.sources);
    }

    /** Returns once the server has passed every call to its operation. */
    private List<CompletableFuture<SourceList>> startCalls() {
        List<CompletableFuture<SourceList>> calls =
                Stream.generate(fixture.grpc::listSources).limit(CALL_COUNT).toList();
        await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() == CALL_COUNT * ESTIMATED_CALL_BYTES);
        // The only I/O thread serves this call after it has dispatched the last of the others.
        fixture.grpc.getTopology().join();
        return calls;
    }

    private static SourceList createList(int stateBytes) {
        return SourceList.newBuilder()
                .addSources(Source.newBuilder().setName("topic").setState(ByteString.copyFrom(new byte[stateBytes])))
                .build();
    }
}
