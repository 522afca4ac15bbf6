package dev.tuvalu.loadgen.audit;

import static dev.tuvalu.loadgen.connection.Calls.checkAvailable;
import static dev.tuvalu.loadgen.connection.Calls.retryUntilSuccess;
import static dev.tuvalu.loadgen.connection.Calls.waitForResult;

import com.google.common.collect.Iterables;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Waits for a token on every shard. A replica waits only for the shards that a request reads, so these read all. */
public final class Visibility {
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);

    private final ClusterConnection connection;
    private final Topology topology;
    private final RowsRequest everyShardRequest;

    public Visibility(ClusterConnection connection) {
        this.connection = connection;
        this.topology = connection.getTopology();
        this.everyShardRequest = RowsRequest.newBuilder()
                .setFeature(topology.getFeatures(0).getName())
                .addAllIds(IntStream.range(0, topology.getShardCount())
                        .mapToObj(this::findIdInShard)
                        .toList())
                .build();
    }

    /** Returns a request for one row of the first feature in each sparse shard. */
    public RowsRequest.Builder createEveryShardRequest(String token, Duration maxWait) {
        return everyShardRequest.toBuilder().setMinToken(token).setMaxWaitMs((int) maxWait.toMillis());
    }

    /**
     * Waits until every ready replica reflects every event that was acknowledged before this call.
     *
     * @return for each shard, the dense one last, a version that reflects those events
     */
    public long[] waitForAcknowledgedEvents(Duration timeout) {
        return waitForToken(retryUntilSuccess(timeout, () -> waitForResult(connection.createBarrier())), timeout);
    }

    /** The same, and also waits for a periodic dense network, which no token does. */
    long[] waitForTrainedEvents(Duration timeout) {
        long startNanos = System.nanoTime();
        String barrier = retryUntilSuccess(timeout, () -> waitForResult(connection.createBarrier()));
        return retryUntilSuccess(
                timeout,
                () -> waitForResult(
                        checkToken(barrier, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))));
    }

    /** Like {@link #waitForAcknowledgedEvents}, for the events of {@code token}. It also returns if a restore has undone them. */
    public long[] waitForToken(String token, Duration timeout) {
        return retryUntilSuccess(
                timeout, () -> waitForResult(checkToken(token).exceptionallyCompose(this::checkNewBarrier)));
    }

    /** No replica reflects an undone token, but a barrier after the restore covers it. Fails with {@code tokenError}. */
    private CompletableFuture<long[]> checkNewBarrier(Throwable tokenError) {
        return connection
                .createBarrier()
                // The token may become visible while no ingest node responds.
                .orTimeout(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(this::checkToken)
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(tokenError));
    }

    /** Checks {@code token} once, with concurrent calls to all replicas. */
    public CompletableFuture<long[]> checkToken(String token) {
        return checkToken(token, Long.MAX_VALUE);
    }

    private CompletableFuture<long[]> checkToken(String token, long maxAgeMillis) {
        return connection.listReadyNodes("replica").stream()
                .map(replica -> readVersions(replica, token, maxAgeMillis))
                .reduce((first, second) -> first.thenCombine(second, (versions, _) -> versions))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new TuvaluException(ErrorCode.UNAVAILABLE, "No replica is ready")));
    }

    private CompletableFuture<long[]> readVersions(Topology.Node replica, String token, long maxAgeMillis) {
        // Only scoring reads the dense shard.
        ScoreRequest.Builder request =
                ScoreRequest.newBuilder().setMinToken(token).setMaxWaitMs((int) MAX_WAIT.toMillis());
        for (Topology.Feature feature : topology.getFeaturesList()) {
            Column.Builder column = Column.newBuilder().setFeature(feature.getName());
            request.addColumns(feature.getNumeric() ? column.addNumbers(0) : column.addIds(0));
        }
        return connection
                .getRows(replica, createEveryShardRequest(token, MAX_WAIT).build())
                .thenCombine(
                        connection.scoreCandidates(replica, request.build()),
                        (rows, scores) -> extractVersions(replica, rows, scores, maxAgeMillis));
    }

    private long[] extractVersions(Topology.Node replica, RowsResponse rows, ScoreResponse scores, long maxAgeMillis) {
        checkAvailable(
                rows.getTokenReflected() && scores.getTokenReflected() && scores.getAgeMs() < maxAgeMillis,
                "The acknowledged events are not visible on %s",
                replica.getName());

        long[] versions = new long[topology.getShardCount() + 1];
        for (int index = 0; index < rows.getVersions().getShardsCount(); index++) {
            versions[rows.getVersions().getShards(index)] = rows.getVersions().getVersions(index);
        }
        versions[topology.getShardCount()] = scores.getDenseVersion();
        return versions;
    }

    private long findIdInShard(int shard) {
        // A key's hash depends on its table, and the first feature may use that of another one.
        String tableName = topology.getFeatures(0).getTable();
        int table = tableName.isEmpty()
                ? 0
                : Iterables.indexOf(
                        topology.getFeaturesList(), feature -> feature.getName().equals(tableName));
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> KeyBatch.selectShard(KeyBatch.hashKey(table, id), topology.getShardCount()) == shard)
                .findFirst()
                .orElseThrow();
    }
}
