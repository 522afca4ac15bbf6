package dev.tuvalu.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.loadgen.audit.DigestVerifier;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigestVerifierTest {
    private final FakeCluster cluster = new FakeCluster();
    private final DigestVerifier verifier = new DigestVerifier(cluster);

    @Test
    void retriesWithLargerLeadWhenCopiesPassStartVersion() {
        cluster.minimumDigestVersion = 50;

        DigestVerifier.Result result = verifier.verifyCopies();

        assertThat(result.copyCount()).isEqualTo(6);
        assertThat(result.differences()).isEmpty();
        assertThat(result.omissions()).isEmpty();
    }

    @Test
    void namesNodesOnEachSideOfDifference() {
        cluster.divergentNodes.add("replica-1");

        assertThat(verifier.verifyCopies().differences())
                .hasSize(2)
                .allSatisfy(difference -> assertThat(difference).contains("[replica-0, trainer-0]", "[replica-1]"));
    }

    @Test
    void comparesTheActiveRowsOfAScorerWithThoseOfTheFullCopies() {
        cluster.scorers.add("replica-1");
        assertThat(verifier.verifyCopies())
                .isEqualTo(new DigestVerifier.Result(
                        2, 6, List.of(), new TreeMap<>(), Set.of("trainer-0", "replica-0", "replica-1")));

        cluster.divergentNodes.add("replica-1");
        assertThat(verifier.verifyCopies().differences())
                .anyMatch(difference -> difference.startsWith("Shard 0 differs"));
    }

    @Test
    void comparesReplicaAndTrainerCopiesAfterTheyFinishLoading() {
        cluster.loadingNodes.add("trainer-0", 1);
        cluster.loadingNodes.add("replica-1", 2);
        cluster.divergentNodes.add("replica-1");

        DigestVerifier.Result result = verifier.verifyCopies(Duration.ofMinutes(1), List.of());

        assertThat(result.copyCount()).isEqualTo(6);
        assertThat(result.omissions()).isEmpty();
        assertThat(result.differences()).hasSize(2);
    }

    @Test
    void reportsCopyThatIsStillLoadingAtTimeout() {
        cluster.loadingNodes.add("replica-1", Integer.MAX_VALUE);

        assertThat(verifier.verifyCopies(Duration.ofMillis(1), List.of()).omissions())
                .containsExactly(Map.entry("replica-1", "still loading shard 0"));
    }

    @Test
    void comparesANodeThatReturnsDuringTheComparison() {
        cluster.divergentNodes.add("replica-1");
        var hasReturned = new AtomicBoolean();
        ClusterConnection connection = Reflection.newProxy(ClusterConnection.class, (_, method, arguments) -> {
            hasReturned.compareAndSet(false, method.getName().equals("getDigest"));
            return method.getName().equals("getTopology") && !hasReturned.get()
                    ? cluster.getTopology().toBuilder().removeNodes(2).build()
                    : method.invoke(cluster, arguments);
        });

        DigestVerifier.Result result = new DigestVerifier(connection).verifyCopies();

        assertThat(result.copyCount()).isEqualTo(6);
        assertThat(result.differences()).hasSize(2);
    }

    @Test
    void comparesIdleShardsWhileCopiesFinishLoadingOneAfterAnother() {
        cluster.loadingNodes.add("trainer-0", 1);
        cluster.loadingNodes.add("replica-1", 2);
        cluster.maximumDigestVersion = 50;

        DigestVerifier.Result result = verifier.verifyCopies();

        assertThat(result.differences()).isEmpty();
        assertThat(result.copyCount()).isEqualTo(6);
    }

    @Test
    void keepsTheDigestsOfAnIdleShardWhoseLargestLeadTimesOut() {
        cluster.maximumDigestVersion = 120;
        Topology.Node failingNode = cluster.getTopology().getNodes(2);
        ClusterConnection connection = Reflection.newProxy(
                ClusterConnection.class,
                (_, method, arguments) -> method.getName().equals("getDigest") && arguments[0].equals(failingNode)
                        ? CompletableFuture.failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "Connection reset"))
                        : method.invoke(cluster, arguments));

        DigestVerifier.Result result = new DigestVerifier(connection).verifyCopies();

        assertThat(result.differences()).isEmpty();
        assertThat(result.omissions()).containsOnlyKeys(failingNode.getName());
    }

    @Test
    void comparesANodeWhoseOldConnectionIsReset() {
        var isReset = new AtomicBoolean();
        ClusterConnection connection = Reflection.newProxy(
                ClusterConnection.class,
                (_, method, arguments) -> method.getName().equals("getStatus") && isReset.compareAndSet(false, true)
                        ? CompletableFuture.failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "Connection reset"))
                        : method.invoke(cluster, arguments));

        DigestVerifier.Result result = new DigestVerifier(connection).verifyCopies();

        assertThat(result.omissions()).isEmpty();
        assertThat(result.copyCount()).isEqualTo(6);
    }

    @Test
    void comparesMoreShardsThanANodeAcceptsAtOnce() {
        var status = StatusResponse.newBuilder();
        IntStream.rangeClosed(0, 1024)
                .forEach(shard -> status.addShardsBuilder().setShard(shard));
        var pendingCounts = HashMultiset.create();
        ClusterConnection connection =
                Reflection.newProxy(ClusterConnection.class, (_, method, arguments) -> switch (method.getName()) {
                    case "getTopology" ->
                        cluster.getTopology().toBuilder().setShardCount(1024).build();
                    case "getStatus" -> {
                        pendingCounts.clear();
                        yield CompletableFuture.completedFuture(status.build());
                    }
                    default -> {
                        assertThat(pendingCounts.add(arguments[0], 1)).isLessThan(400);
                        yield CompletableFuture.completedFuture(DigestResponse.getDefaultInstance());
                    }
                });

        assertThat(new DigestVerifier(connection).verifyCopies().copyCount()).isEqualTo(3 * 1025);
    }

    @Test
    void reportsShardWithoutReadableCopy() {
        cluster.unreachableNodes.addAll(List.of("trainer-0", "replica-0", "replica-1"));

        DigestVerifier.Result result = verifier.verifyCopies();

        assertThat(result.differences()).contains("Shard 0 has no readable copy");
        assertThat(result.omissions()).hasSize(3);
    }
}
