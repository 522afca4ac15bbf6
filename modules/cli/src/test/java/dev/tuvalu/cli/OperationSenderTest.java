package dev.tuvalu.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OperationSenderTest {

    private static final List<String> REPLICAS = List.of("replica-0", "replica-1", "replica-2");

    private int sentCount;

    @Test
    void sendsNothingAfterAnUnacknowledgedOperation() {
        var sender = new OperationSender(
                createConnection(_ -> createRowsResponse(true)),
                _ -> ++sentCount == 5
                        ? CompletableFuture.failedFuture(new TuvaluException(ErrorCode.INVALID_ARGUMENT, "refused"))
                        : completedFuture(Token.of(0, sentCount).encode()),
                Duration.ZERO);

        assertThatThrownBy(() -> sendOperations(sender)).hasMessageContaining("refused");
        assertThat(sentCount).isEqualTo(5);
    }

    @Test
    void stopsSendingWhileOneReplicaFailsItsVisibilityChecks() {
        var sender = new OperationSender(
                createConnection(replica -> createRowsResponse(!replica.equals("replica-1"))),
                _ -> completedFuture(Token.of(0, ++sentCount).encode()),
                Duration.ZERO);

        assertThatThrownBy(() -> sendOperations(sender)).hasMessageContaining("not visible on replica-1");
        assertThat(sentCount).isEqualTo(3);
    }

    @Test
    void pacerStopsARestoreWhileOneReplicaFailsItsVisibilityChecks() {
        var laggingReplica = new AtomicReference<>("");
        var pacer = new ReplicaPacer(
                createConnection(replica -> createRowsResponse(!replica.equals(laggingReplica.get()))),
                Duration.ZERO,
                Duration.ZERO);
        pacer.waitForReplicas();
        laggingReplica.set("replica-1");
        pacer.waitForReplicas();

        assertThatThrownBy(pacer::waitForReplicas).hasMessageContaining("not visible on replica-1");
    }

    @Test
    void checksAllReplicasConcurrentlyAndWaitsForTheLast() {
        var responses = new ArrayList<CompletableFuture<RowsResponse>>();
        CompletableFuture<long[]> check = new Visibility(createConnection(_ -> {
                    responses.add(new CompletableFuture<>());
                    return responses.getLast();
                }))
                .checkToken("token");

        assertThat(responses).hasSameSizeAs(REPLICAS);
        for (CompletableFuture<RowsResponse> response : responses) {
            assertThat(check).isNotDone();
            response.complete(createRowsResponse(true).join());
        }
        assertThat(check).isCompleted();
    }

    @Test
    void checksEveryShardIfTheFirstFeatureUsesAnotherTable() {
        var topology = Topology.newBuilder().setShardCount(16);
        topology.addFeaturesBuilder().setName("history").setTable("clip");
        topology.addFeaturesBuilder().setName("user");
        topology.addFeaturesBuilder().setName("clip");
        var visibility = new Visibility(Reflection.newProxy(ClusterConnection.class, (_, _, _) -> topology.build()));

        var request = visibility.createEveryShardRequest("token", Duration.ZERO);

        assertThat(request.getFeature()).isEqualTo("history");
        assertThat(request.getIdsList())
                .map(id -> KeyBatch.selectShard(KeyBatch.hashKey(2, id), 16))
                .hasSize(16)
                .doesNotHaveDuplicates();
    }

    private static void sendOperations(OperationSender sender) {
        for (int index = 0; index < 30; index++) {
            sender.sendOperation(RowOperation.getDefaultInstance());
        }
    }

    private static CompletableFuture<RowsResponse> createRowsResponse(boolean isReflected) {
        return completedFuture(
                RowsResponse.newBuilder().setTokenReflected(isReflected).build());
    }

    private static ClusterConnection createConnection(Function<String, CompletableFuture<RowsResponse>> readRows) {
        var topology = Topology.newBuilder().setShardCount(1);
        topology.addFeaturesBuilder().setName("user");
        REPLICAS.forEach(name -> topology.addNodesBuilder().setName(name));
        return Reflection.newProxy(ClusterConnection.class, (_, method, arguments) -> switch (method.getName()) {
            case "getTopology" -> topology.build();
            case "listReadyNodes" -> topology.getNodesList();
            case "createBarrier" -> completedFuture("token");
            case "getRows" -> readRows.apply(((Topology.Node) arguments[0]).getName());
            case "scoreCandidates" ->
                completedFuture(
                        ScoreResponse.newBuilder().setTokenReflected(true).build());
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }
}
