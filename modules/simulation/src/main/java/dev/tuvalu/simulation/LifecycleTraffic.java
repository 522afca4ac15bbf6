package dev.tuvalu.simulation;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.FingerprintPages;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.UndoneRange;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.UndoneRanges;
import dev.tuvalu.core.proto.Role;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The calls of a model's owner: deletions, imports, cuts, snapshots, and restores that are sometimes superseded. */
public final class LifecycleTraffic {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(30);
    private static final int OPERATIONS_PER_ROUND = 8;

    private final SimulatedCluster cluster;
    private final Traffic traffic;
    private final RandomGenerator random;
    private CompletableFuture<List<RowOperation>> latestSnapshot = CompletableFuture.completedFuture(List.of());
    private List<RowOperation> unsentOperations = List.of();
    /** By shard, the operations of the current restore that go directly to the owner. Its logged ones wait for them. */
    private final Map<Integer, Deque<RowOperation>> unloggedOperations = new TreeMap<>();

    private CompletableFuture<?> round = CompletableFuture.completedFuture(true);

    public LifecycleTraffic(SimulatedCluster cluster, Traffic traffic) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.random = cluster.getSimulator().getRandom();
    }

    /** Starts about three deletions and two imports and one cut per second, and one snapshot and restore after another, until the traffic stops. */
    public void start() {
        traffic.repeatAction(Duration.ofMillis(300), () -> {
            RowsRequest.Builder rows = traffic.getRequests().drawRowsRequest();
            var _ = traffic.deleteRows(rows.getFeature(), rows.getIdsList());
        });
        traffic.repeatAction(Duration.ofMillis(500), () -> {
            var _ = traffic.sendOperation(drawImport());
        });
        traffic.repeatAction(Duration.ofSeconds(1), this::createCut);
        traffic.repeatAction(Duration.ofMillis(60), this::sendUnloggedOperations);
        traffic.repeatAction(Duration.ofSeconds(3), () -> {
            if (latestSnapshot.isDone()) {
                unsentOperations = createRestore(latestSnapshot.resultNow());
                latestSnapshot = takeSnapshot();
            }
        });
        traffic.repeatAction(Duration.ofMillis(100), () -> {
            if (round.isDone()) {
                // The last two are the dense model and the finish.
                int readyCount = Math.max(
                        0,
                        unsentOperations.size()
                                - (unloggedOperations.values().stream().allMatch(Deque::isEmpty) ? 0 : 2));
                int count = Math.min(random.nextInt(1, OPERATIONS_PER_ROUND + 1), readyCount);
                round = sendOperations(unsentOperations.subList(0, count));
                unsentOperations = List.copyOf(unsentOperations.subList(count, unsentOperations.size()));
            }
        });
    }

    /** Returns operations that reflect every acknowledged batch, with the dense model last. Each part is at its own version. */
    public CompletableFuture<List<RowOperation>> takeSnapshot() {
        var request = SnapshotPartRequest.newBuilder()
                .setMinVersion(1)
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

    /** Only the invariants use the responses. */
    private void createCut() {
        String minToken = cluster.encodeToken(cluster.getHistory()
                .getEvents()
                .getAcknowledgedBefore(cluster.getSimulator().getNanos()
                        - Duration.ofMillis(random.nextInt(500)).toNanos()));
        var _ = cluster.getClient()
                .createCut(cluster.drawNode(Role.TRAINER), minToken)
                .thenCompose(cut -> CompletableFuture.allOf(
                        cluster.getClient().listSourcesAt(cluster.drawNode(Role.INGEST), cut.getToken()),
                        copyFingerprints(Token.parse(cut.getToken(), "token"))));
    }

    /** Reads one partition's fingerprints, and restores an unknown one and a loss that has expired. */
    private CompletableFuture<?> copyFingerprints(Token cut) {
        int partition = random.nextInt(cluster.getHistory().getSchema().partitionCount());
        var read = ReadFingerprintsRequest.newBuilder().setPartition(partition).setAtOffset(cut.getOffset(partition));
        var record = ByteBuffer.allocate(FingerprintPages.RECORD_BYTES)
                .putLong(random.nextLong())
                .putLong(random.nextLong());
        return cluster.getClient()
                .readFingerprints(cluster.drawNode(Role.INGEST), read.build())
                .thenCompose(page -> cluster.getClient()
                        .restoreFingerprints(
                                cluster.drawNode(Role.INGEST),
                                RestoreFingerprintsRequest.newBuilder()
                                        .setBatchId("restore")
                                        .setPartition(partition)
                                        .setPage(page.toBuilder()
                                                .setRecords(ByteString.copyFrom(record.clear()))
                                                .setMissingAgeSeconds(Integer.MAX_VALUE))
                                        .build()));
    }

    /** Sends each shard's next operations to a random trainer, so that some arrive repeatedly, out of sequence, or before their restore begins. */
    private void sendUnloggedOperations() {
        unloggedOperations.forEach((shard, operations) -> {
            SimulatedNode trainer = cluster.drawNode(Role.TRAINER);
            operations.stream()
                    .skip(random.nextInt(8) == 0 ? 1 : 0)
                    .limit(4)
                    .toList()
                    .forEach(operation -> {
                        var _ = cluster.getClient()
                                .restoreRows(
                                        trainer,
                                        RestoreRowsRequest.newBuilder()
                                                .setShard(shard)
                                                .setOperation(operation)
                                                .build())
                                .thenApply(RestoreRowsResponse::getOperationState)
                                .thenAccept(
                                        state -> operations.removeIf(sent -> sent.getRestoreId() == state.getRestoreId()
                                                && sent.getRestoreSequence() <= state.getRestoreSequence()));
                    });
        });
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
                .addAllUndoneRanges(createEmptyRanges())
                .build());
        unsentOperations.stream().limit(OPERATIONS_PER_ROUND).forEach(operations::add);
        unloggedOperations.clear();
        boolean usesLogs = random.nextInt(4) == 0;
        for (RowOperation operation : snapshot) {
            RowOperation.Builder restored = operation.toBuilder().mergeFrom(header);
            if (usesLogs || operation.hasDenseModel()) {
                operations.add(restored.build());
            } else {
                int shard = KeyBatch.selectShard(
                        operation.getReplacedRange().getMinHash(),
                        cluster.getHistory().getSchema().shardCount());
                Deque<RowOperation> queue = unloggedOperations.computeIfAbsent(shard, _ -> new ArrayDeque<>());
                queue.add(restored.setRestoreSequence(queue.size() + 1L).build());
            }
        }
        operations.add(header.toBuilder()
                .setRestorePhase(RowOperation.RestorePhase.RESTORE_PHASE_FINISH)
                .build());
        return operations;
    }

    /** These restores have no cut, and the other traffic waits for its tokens, so the range has no entries. */
    private List<UndoneRange> createEmptyRanges() {
        List<Long> offsets =
                Collections.nCopies(cluster.getHistory().getSchema().partitionCount(), 0L);
        return cluster.getView().getClusterVersion() < UndoneRanges.MIN_CLUSTER_VERSION
                ? List.of()
                : List.of(UndoneRange.newBuilder()
                        .addAllStartOffsets(offsets)
                        .addAllEndOffsets(offsets)
                        .build());
    }

    private CompletableFuture<List<RowOperation>> readParts(
            SnapshotPartRequest request, List<RowOperation> operations) {
        var response = new CompletableFuture<SnapshotPart>();
        readUntilSuccess(request, response);
        return response.thenCompose(part -> {
            operations.addAll(cluster.getHistory().convertPart(request, part));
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
