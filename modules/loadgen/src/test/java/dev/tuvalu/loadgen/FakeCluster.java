package dev.tuvalu.loadgen;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.workload.Population;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One sparse shard that counts events synchronously. Tests configure its defects before using it. */
final class FakeCluster implements ClusterConnection {
    /** How often a batch is trained, by batch ID; the default is once. */
    final Map<String, Integer> trainingCounts = new HashMap<>();
    /** The IDs of batches whose first attempt is saved but reported as failed. */
    final Set<String> lostAcknowledgements = new HashSet<>();

    final Set<String> scorers = new HashSet<>();
    final Set<String> divergentNodes = new HashSet<>();
    final Set<String> unreachableNodes = new HashSet<>();
    /** Replicas that claim to reflect every token, but have no rows. */
    final Set<String> emptyReplicas = new HashSet<>();

    /** Tokens that no replica reflects. */
    final Set<String> undoneTokens = new HashSet<>();

    /** The number of status calls for which a node still reports its sparse shard as loading. */
    final Multiset<String> loadingNodes = HashMultiset.create();

    long minimumDigestVersion;
    long maximumDigestVersion = Long.MAX_VALUE;

    private final Set<Fingerprint> savedBatches = new HashSet<>();
    private final List<Multiset<Long>> eventCounts =
            Stream.<Multiset<Long>>generate(HashMultiset::create).limit(4).toList();
    private long scrapeCount;

    @Override
    public Topology getTopology() {
        var topology = Topology.newBuilder()
                .setShardCount(1)
                .putActionLabels("skip", false)
                .putActionLabels("finish", true);
        Population.FEATURES.forEach(name -> topology.addFeaturesBuilder().setName(name));
        for (String name : List.of("trainer-0", "replica-0", "replica-1")) {
            topology.addNodesBuilder()
                    .setName(name)
                    .setRole(name.substring(0, name.indexOf('-')))
                    .setUrl(name)
                    .setReady(true);
        }
        return topology.build();
    }

    @Override
    public synchronized CompletableFuture<String> sendEvents(SendEventsRequest request, CallListener listener) {
        if (savedBatches.add(Fingerprint.compute(request))) {
            for (int pass = 0; pass < trainingCounts.getOrDefault(request.getBatchId(), 1); pass++) {
                request.getColumnsList()
                        .forEach(column -> getCounts(column.getFeature()).addAll(column.getIdsList()));
            }
        }
        return lostAcknowledgements.remove(request.getBatchId()) ? createTimeout() : completedFuture("token");
    }

    @Override
    public CompletableFuture<String> createBarrier() {
        return completedFuture("token");
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request, CallListener listener) {
        listener.recordFailedAttempt(ErrorCode.OVERLOADED);
        listener.recordHedge();
        return scoreCandidates(getTopology().getNodes(1), request);
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(Topology.Node node, ScoreRequest request) {
        return completedFuture(ScoreResponse.newBuilder()
                .addAllScores(Collections.nCopies(IdColumns.countIds(request.getColumns(1)), 0.5f))
                .addAllPredictions(Collections.nCopies(
                        request.getIncludePredictions() ? IdColumns.countIds(request.getColumns(1)) : 0, 0.5f))
                .setTokenReflected(true)
                .setReplica(node.getName())
                .build());
    }

    @Override
    public CompletableFuture<RowsResponse> getRows(RowsRequest request) {
        return getRows(Topology.Node.getDefaultInstance(), request);
    }

    @Override
    public synchronized CompletableFuture<RowsResponse> getRows(Topology.Node node, RowsRequest request) {
        var response = RowsResponse.newBuilder().setTokenReflected(!undoneTokens.contains(request.getMinToken()));
        for (long id : request.getIdsList()) {
            int count = emptyReplicas.contains(node.getName())
                    ? 0
                    : getCounts(request.getFeature()).count(id);
            response.addPresent(count > 0).addBiases(count).addEmbeddings(0).addEventCounts(count);
        }
        return completedFuture(response.build());
    }

    @Override
    public synchronized CompletableFuture<StatusResponse> getStatus(Topology.Node node) {
        String state = node.getRole().equals("trainer") ? "owner" : "serving";
        var shard = ShardStatus.newBuilder().setState(loadingNodes.remove(node.getName()) ? "loading" : state);
        shard.setActiveRowLimit(scorers.contains(node.getName()) ? 8 : 0);
        eventCounts.forEach(counts -> shard.addEventCounts(counts.size()));
        var dense = ShardStatus.newBuilder()
                .setShard(1)
                .setState(state)
                .addEventCounts(eventCounts.getFirst().size());
        return unreachableNodes.contains(node.getName())
                ? createTimeout()
                : completedFuture(StatusResponse.newBuilder()
                        .addShards(shard)
                        .setDense(dense)
                        .build());
    }

    @Override
    public CompletableFuture<DigestResponse> getDigest(Topology.Node node, DigestRequest request) {
        return request.getStartVersion() < minimumDigestVersion
                        || request.getStartVersion() > maximumDigestVersion
                        || (scorers.contains(node.getName())
                                && request.getShard() == 0
                                && request.getActiveRowLimit() != 8)
                ? createTimeout()
                : completedFuture(DigestResponse.newBuilder()
                        .setRowDigest(request.getStartVersion() + (divergentNodes.contains(node.getName()) ? 1 : 0))
                        .build());
    }

    @Override
    public synchronized CompletableFuture<String> getMetrics(Topology.Node node) {
        scrapeCount++;
        return completedFuture("""
                # TYPE process_cpu_time_ns_total counter
                process_cpu_time_ns_total %1$d.0E9
                tuvalu_freshness_stage_seconds_count{node="a",stage="apply"} %1$d000
                tuvalu_freshness_stage_seconds_sum{node="a",stage="apply"} %1$d.0
                """.formatted(scrapeCount));
    }

    private Multiset<Long> getCounts(String feature) {
        return eventCounts.get(Population.FEATURES.indexOf(feature));
    }

    private static <T> CompletableFuture<T> createTimeout() {
        return failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "timed out"));
    }
}
