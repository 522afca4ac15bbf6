package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.request.RequestValidator;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedActionTest {
    private final Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheRetryOfASavedBatchIsAcceptedAfterTheRemovalOfItsAction(boolean hasSource) {
        sendBatch(1, "like", hasSource);

        scenario.cluster.listNodes(Role.INGEST).forEach(node -> node.restartWithOverrides("actions.like = null"));
        scenario.awaitStableCluster();
        scenario.simulator.runFor(Duration.ofSeconds(1));

        assertThat(sendBatch(1, "like", hasSource).getDuplicate()).isTrue();
        assertThatThrownBy(() -> sendBatch(2, "like", hasSource))
                .hasMessageContaining("events[0].action: \"like\" is not one of");
        assertThatThrownBy(() -> sendBatch(2, "love", hasSource))
                .hasMessageContaining("events[0].action: \"love\" is not one of");
        scenario.simulator.runFor(Duration.ofSeconds(1));
        assertThat(scenario.cluster.getHistory().getDenseEventCount()).isEqualTo(1);
    }

    /** Validates the request as the public server does. */
    private TokenResponse sendBatch(long id, String action, boolean hasSource) {
        SendEventsRequest.Builder batch = scenario.requests
                .createBatch(id)
                .setBatchId("batch-" + id)
                .clearActionNames()
                .addActionNames(action)
                .setActions(ByteString.copyFrom(new byte[1]))
                .clearWeights();
        if (hasSource) {
            batch.getSourceBuilder().setName("source").setStartOffset(id - 1).setEndOffset(id);
        }
        SendEventsRequest request = batch.build();
        return scenario.cluster.awaitResult(
                scenario.cluster.getNode("ingest-0").callService(services -> {
                    var ingest = services.ingest();
                    new RequestValidator(scenario.cluster.getHistory().getSchema()).validateEvents(request);
                    return ingest.sendEvents(request);
                }),
                Scenario.TIMEOUT);
    }
}
