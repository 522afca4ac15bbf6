package dev.tuvalu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SourceHoldTest {
    private static final CompletableFuture<TokenResponse> SUCCESS =
            CompletableFuture.completedFuture(TokenResponse.getDefaultInstance());

    private final List<UpdateSourcesRequest> requests = new CopyOnWriteArrayList<>();

    @Test
    void renewsWithDistinctBatchIdsUntilItIsClosedAlthoughNoRenewalCompletes() throws InterruptedException {
        var remainingRequests = new CountDownLatch(4);
        try (var _ = SourceHold.acquireHold(
                request -> {
                    requests.add(request);
                    remainingRequests.countDown();
                    return requests.size() == 1 ? SUCCESS : new CompletableFuture<>();
                },
                () -> {},
                Duration.ofMillis(5))) {
            assertThat(remainingRequests.await(30, TimeUnit.SECONDS)).isTrue();
        }

        String name = requests.getFirst().getSources(0).getName();
        assertThat(name).matches(SourceNames::isHold);
        assertThat(requests).extracting(UpdateSourcesRequest::getBatchId).doesNotHaveDuplicates();
        assertThat(requests.subList(0, requests.size() - 1))
                .allMatch(request -> request.getSources(0).getName().equals(name));
        assertThat(requests.getLast().getRemovedNamesList()).containsExactly(name);
    }

    @Test
    void waitsForLeadersAfterAFailedAcquisitionAndReleasesOnce() {
        var waitCount = new AtomicInteger();
        SourceHold hold = SourceHold.acquireHold(
                request -> {
                    requests.add(request);
                    return waitCount.get() == 0 ? CompletableFuture.failedFuture(new IllegalStateException()) : SUCCESS;
                },
                waitCount::incrementAndGet,
                Duration.ofDays(1));

        hold.close();
        hold.close();

        assertThat(waitCount).hasValue(1);
        assertThat(requests)
                .extracting(UpdateSourcesRequest::getRemovedNamesCount)
                .containsExactly(0, 0, 1);
    }
}
