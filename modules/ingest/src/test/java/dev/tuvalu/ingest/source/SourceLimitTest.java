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
    @ExpectedToFail(
            value = "The sources of finished replays count toward the limit forever",
            withExceptions = AssertionError.class)
    void finishedReplaysLeaveRoomForANewSource() {
        var replays = UpdateSourcesRequest.newBuilder().setBatchId("replays");
        IntStream.range(0, MAX_SOURCE_COUNT)
                .forEach(index -> replays.addSourcesBuilder()
                        .setName("replay/2/4/%032x/0-0".formatted(index))
                        .setOffset(2));
        cluster.awaitToken(ingest.updateSources(replays.build()));
        var batch = TestBatches.createBatch(1).toBuilder().clearBatchId();
        batch.getSourceBuilder().setName("new").setEndOffset(1);

        var response = ingest.sendEvents(batch.build());
        cluster.runForMillis(1000);

        assertThat(response).isCompleted();
    }

    private CompletableFuture<TokenResponse> updateSources(int firstIndex, int endIndex, String... removedNames) {
        var request = UpdateSourcesRequest.newBuilder().setBatchId("update").addAllRemovedNames(List.of(removedNames));
        IntStream.range(firstIndex, endIndex)
                .forEach(index ->
                        request.addSourcesBuilder().setName("source-" + index).setOffset(1));
        return ingest.updateSources(request.build());
    }
}
