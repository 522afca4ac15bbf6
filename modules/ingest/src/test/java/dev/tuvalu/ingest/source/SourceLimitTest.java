package dev.tuvalu.ingest.source;

import static dev.tuvalu.ingest.source.SourceOffsets.MAX_SOURCE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestNode;
import dev.tuvalu.ingest.TestBatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SourceLimitTest {
    private final IngestCluster cluster = new IngestCluster(1, 1, "cluster.partitions = 1");
    private final IngestNode ingest = cluster.nodes.getFirst().ingest;

    @Test
    void updateCreatesNoSourceBeyondTheLimit() {
        var filling = updateSources(0, MAX_SOURCE_COUNT);
        var concurrent = updateSources(MAX_SOURCE_COUNT, MAX_SOURCE_COUNT + 1);

        cluster.awaitToken(filling);
        assertThat(cluster.awaitFailure(concurrent).getCode()).isEqualTo(ErrorCode.TOO_LARGE);
        cluster.awaitToken(updateSources(0, 1));
        cluster.awaitToken(updateSources(MAX_SOURCE_COUNT, MAX_SOURCE_COUNT + 1, "source-0"));
        assertThat(cluster.awaitValue(ingest.listSources()).getSourcesCount()).isEqualTo(MAX_SOURCE_COUNT);
    }

    @Test
    void finishedReplaysLeaveRoomForANewSource() {
        storeFinishedReplays();

        var response = startSource("new");
        cluster.runForMillis(1000);

        assertThat(response).isCompleted();
        cluster.awaitToken(updateSources(1, MAX_SOURCE_COUNT));
        assertThat(cluster.awaitFailure(startSource("further")).getCode()).isEqualTo(ErrorCode.TOO_LARGE);
    }

    @Test
    void removalOfAnotherSourceMakesNoRoomForAReplay() {
        storeFinishedReplays();
        cluster.awaitToken(updateSources(0, 1));
        var update = UpdateSourcesRequest.newBuilder().setBatchId("exchange").addRemovedNames("source-0");
        update.addSourcesBuilder().setName(formatReplaySource(MAX_SOURCE_COUNT)).setOffset(2);

        assertThat(cluster.awaitFailure(ingest.updateSources(update.build())).getCode())
                .isEqualTo(ErrorCode.TOO_LARGE);
    }

    @Test
    @ExpectedToFail(
            value = "The sources of finished replays count toward the limit of replays forever",
            withExceptions = AssertionError.class)
    void finishedReplaysLeaveRoomForANewReplay() {
        storeFinishedReplays();

        var response = startSource(formatReplaySource(MAX_SOURCE_COUNT));
        cluster.runForMillis(1000);

        assertThat(response).isCompleted();
    }

    private void storeFinishedReplays() {
        var replays = UpdateSourcesRequest.newBuilder().setBatchId("replays");
        IntStream.range(0, MAX_SOURCE_COUNT)
                .forEach(index -> replays.addSourcesBuilder()
                        .setName(formatReplaySource(index))
                        .setOffset(2));
        cluster.awaitToken(ingest.updateSources(replays.build()));
    }

    private static String formatReplaySource(int index) {
        return "replay/2/4/%032x/0-0".formatted(index);
    }

    private CompletableFuture<TokenResponse> startSource(String name) {
        var batch = TestBatches.createBatch(1).toBuilder().clearBatchId();
        batch.getSourceBuilder().setName(name).setEndOffset(1);
        return ingest.sendEvents(batch.build());
    }

    private CompletableFuture<TokenResponse> updateSources(int firstIndex, int endIndex, String... removedNames) {
        var request = UpdateSourcesRequest.newBuilder().setBatchId("update").addAllRemovedNames(List.of(removedNames));
        IntStream.range(firstIndex, endIndex)
                .forEach(index ->
                        request.addSourcesBuilder().setName("source-" + index).setOffset(1));
        return ingest.updateSources(request.build());
    }
}
