package dev.tuvalu.simulation;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The calls of a model's owner: deletions, imports, snapshots, and restores that are sometimes superseded. */
public final class LifecycleTraffic {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(30);
    private static final int OPERATIONS_PER_ROUND = 8;

    private final SimulatedCluster cluster;
    private final Traffic traffic;
    private final RandomGenerator random;
    private CompletableFuture<List<RowOperation>> latestSnapshot = CompletableFuture.completedFuture(List.of());
    private List<RowOperation> unsentOperations = List.of();
    private CompletableFuture<?> round = CompletableFuture.completedFuture(true);

    public LifecycleTraffic(SimulatedCluster cluster, Traffic traffic) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.random = cluster.getSimulator().getRandom();
    }

    /** Starts about three deletions and two imports per second, and one snapshot and restore after another, until the traffic stops. */
    public void start() {
        traffic.repeatAction(Duration.ofMillis(300), () -> {
            RowsRequest.Builder rows = traffic.getRequests().drawRowsRequest();
            var _ = traffic.deleteRows(rows.getFeature(), rows.getIdsList());
        });
        traffic.repeatAction(Duration.ofMillis(500), () -> {
            var _ = traffic.sendOperation(drawImport());
        });
        traffic.repeatAction(Duration.ofSeconds(3), () -> {
            if (latestSnapshot.isDone()) {
                unsentOperations = createRestore(latestSnapshot.resultNow());
                latestSnapshot = takeSnapshot();
            }
        });
        traffic.repeatAction(Duration.ofMillis(100), () -> {
            if (round.isDone()) {
                int count = Math.min(random.nextInt(1, OPERATIONS_PER_ROUND + 1), unsentOperations.size());
                round = sendOperations(unsentOperations.subList(0, count));
                unsentOperations = List.copyOf(unsentOperations.subList(count, unsentOperations.size()));
            }
        });
    }

    /** Returns the operations of a snapshot that reflects every acknowledged batch, with the dense model last. */
    public CompletableFuture<List<RowOperation>> takeSnapshot() {
        var request = SnapshotPartRequest.newBuilder()
                .setMinToken(
                        cluster.encodeToken(cluster.getHistory().getEvents().getAcknowledgedBefore(Long.MAX_VALUE)));
        CompletableFuture<List<RowOperation>> snapshot = CompletableFuture.completedFuture(List.of());
        for (int shard = 0; shard <= cluster.getHistory().getSchema().getDenseShard(); shard++) {
            // Only the invariants use this response.
            readUntilSuccess(
                    request.clone().setShard(shard).setLifecycleOnly(true).build(), new CompletableFuture<>());
            snapshot = snapshot.thenCombine(
                    readParts(request.setShard(shard).build(), new ArrayList<>()),
                    (earlier, added) ->
                            Stream.concat(earlier.stream(), added.stream()).toList());
        }
        return snapshot;
    }

    /** Sends the operations at the same time, and returns a token that covers all of them. */
    public CompletableFuture<Token> sendOperations(List<RowOperation> operations) {
        CompletableFuture<Token> token = CompletableFuture.completedFuture(Token.EMPTY);
        for (RowOperation operation : operations) {
            token = token.thenCombine(traffic.sendOperation(operation), Token::merge);
        }
        return token;
    }

    /** An ID may repeat. */
    private RowOperation drawImport() {
        Schema schema = cluster.getHistory().getSchema();
        RowsRequest.Builder keys = traffic.getRequests().drawRowsRequest();
        int table = schema.findTable(keys.getFeature());
        var weights = new short[schema.getTableDimension() + 1];
        var rows = new RowValuesBuilder(weights.length);
        for (long id : keys.getIdsList()) {
            weights[random.nextInt(weights.length)] = (short) random.nextInt();
            rows.addRow(table, id, weights, 0, 0, 0);
        }
        return RowOperation.newBuilder()
                .setWrittenRows(rows.takeRows())
                .setAllowEviction(random.nextBoolean())
                .build();
    }

    /** Some operations of the previous restore follow the beginning, and must have no effect. */
    private List<RowOperation> createRestore(List<RowOperation> snapshot) {
        var header = RowOperation.newBuilder()
                .setRestoreId(random.nextLong(1, Long.MAX_VALUE))
                .setAllowEviction(random.nextBoolean())
                .build();
        var operations = new ArrayList<RowOperation>();
        operations.add(header.toBuilder()
                .setRestorePhase(RowOperation.RestorePhase.RESTORE_PHASE_BEGIN)
                .build());
        unsentOperations.stream().limit(OPERATIONS_PER_ROUND).forEach(operations::add);
        snapshot.forEach(operation ->
                operations.add(operation.toBuilder().mergeFrom(header).build()));
        operations.add(header.toBuilder()
                .setRestorePhase(RowOperation.RestorePhase.RESTORE_PHASE_FINISH)
                .build());
        return operations;
    }

    private CompletableFuture<List<RowOperation>> readParts(
            SnapshotPartRequest request, List<RowOperation> operations) {
        var response = new CompletableFuture<SnapshotPart>();
        readUntilSuccess(request, response);
        return response.thenCompose(part -> {
            operations.add(part.getOperation());
            return part.hasNextRequest()
                    ? readParts(part.getNextRequest(), operations)
                    : CompletableFuture.completedFuture(operations);
        });
    }

    private void readUntilSuccess(SnapshotPartRequest request, CompletableFuture<SnapshotPart> response) {
        if (!response.isDone()) {
            var _ = cluster.getClient()
                    .readSnapshotPart(cluster.drawNode(Role.TRAINER), request)
                    .thenAccept(response::complete);
            cluster.getSimulator().schedule(RETRY_INTERVAL, () -> readUntilSuccess(request, response));
        }
    }
}
