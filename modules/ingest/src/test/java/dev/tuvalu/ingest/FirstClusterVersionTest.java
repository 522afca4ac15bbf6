package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Before finalization, ingest logs nothing that would stop a node of the previous release. */
final class FirstClusterVersionTest {
    private final IngestCluster cluster = new IngestCluster(
            1,
            1,
            "cluster.partitions = 1, ingest { max_fingerprints = 200, retry_horizon = 40s }",
            ClusterVersions.FIRST_VERSION);
    private final IngestNode ingest = cluster.nodes.getFirst().ingest;

    @Test
    void storesNoFingerprintsBeyondTheLimit() {
        var responses = IntStream.range(0, 200)
                .mapToObj(number -> ingest.sendEvents(TestBatches.createBatch(number, 100)))
                .toList();
        cluster.runForMillis(10_000);

        assertThat(responses).allMatch(response -> response.state() == Future.State.SUCCESS);
        assertThat(cluster.awaitFailure(ingest.sendEvents(TestBatches.createBatch(200, 100)))
                        .getCode())
                .isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void refusesADenseNetworkWithLabelTotals() {
        NodeContext context = cluster.client.getContext();
        ModelSettings settings = ModelSettings.fromConfig(context.config());
        DenseNetwork network = DenseNetwork.createInitial(context.schema(), settings);
        var request = SendOperationRequest.newBuilder().setBatchId("model");
        var model = request.getOperationBuilder().setRestoreId(1).getDenseModelBuilder();

        model.setNetwork(network.withLabelTotals().encode());
        assertThat(cluster.awaitFailure(ingest.sendOperation(request.build())))
                .hasMessageContaining("requires version 2");
        model.setNetwork(network.encode());
        cluster.awaitToken(ingest.sendOperation(request.build()));
    }
}
