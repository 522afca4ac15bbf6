package dev.tuvalu.frontend.operation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.tuvalu.api.ByteBudget;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.BarrierRequest;
import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.CheckStopResponse;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.CreateCutRequest;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.DrainRequest;
import dev.tuvalu.api.v1.DrainResponse;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.api.v1.FinalizeUpgradeRequest;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.HealthRequest;
import dev.tuvalu.api.v1.ListDeletionsRequest;
import dev.tuvalu.api.v1.ListSourcesRequest;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RemoveNodeRequest;
import dev.tuvalu.api.v1.RemoveNodeResponse;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsResponse;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.StatusRequest;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.TopologyRequest;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.api.v1.UpgradeStatusRequest;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.security.TokenScope;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.admission.RequestMemory;
import dev.tuvalu.frontend.admission.Reservation;
import dev.tuvalu.request.RequestValidator;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Every call of the public interface, bound to one node's services. Both protocols dispatch to these. */
public final class Operations {
    public final Operation<SendEventsRequest, TokenResponse> events;
    public final Operation<BarrierRequest, TokenResponse> barrier;
    public final Operation<DeleteRowsRequest, TokenResponse> deletion;
    public final Operation<SendOperationRequest, TokenResponse> rowOperation;
    public final Operation<ListSourcesRequest, SourceList> sources;
    public final Operation<UpdateSourcesRequest, TokenResponse> sourceUpdate;
    public final Operation<ReadFingerprintsRequest, FingerprintPage> fingerprints;
    public final Operation<RestoreFingerprintsRequest, RestoreFingerprintsResponse> restoredFingerprints;
    public final Operation<ScoreRequest, ScoreResponse> score;
    public final Operation<ScoreBatchRequest, ScoreBatchResponse> scoreBatch;
    public final Operation<RowsRequest, RowsResponse> rows;
    public final Operation<StatusRequest, StatusResponse> status;
    public final Operation<TopologyRequest, Topology> topology;
    public final Operation<Empty, Overview> overview;
    public final Operation<DigestRequest, DigestResponse> digest;
    public final Operation<ExportShardRequest, ExportShardResponse> export;
    public final Operation<SnapshotPartRequest, SnapshotPart> snapshot;
    public final Operation<SnapshotStepsRequest, SnapshotSteps> snapshotSteps;
    public final Operation<CreateCutRequest, Cut> cut;
    public final Operation<RestoreRowsRequest, RestoreRowsResponse> restoredRows;
    public final Operation<ListDeletionsRequest, DeletionRecord> deletions;
    public final Operation<DrainRequest, DrainResponse> drain;
    public final Operation<HealthRequest, ClusterHealth> health;
    public final Operation<RemoveNodeRequest, RemoveNodeResponse> remove;
    public final Operation<CheckStopRequest, CheckStopResponse> stopCheck;
    public final Operation<UpgradeStatusRequest, UpgradeStatus> upgradeStatus;
    public final Operation<FinalizeUpgradeRequest, UpgradeStatus> finalization;

    /** Covers the status or the topology of a large cluster. */
    private static final int ADMIN_RESPONSE_BYTES = 64 << 10;

    /** A part of a shard, the steps that precede it, and their serialized copy. */
    private static final int EXPORT_RESPONSE_BYTES = 16 << 20;

    private final AdminService admin;
    private final MeterRegistry metrics;
    private final ByteBudget dataBudget;

    /** A separate budget keeps an overloaded node observable. */
    private final ByteBudget adminBudget =
            new ByteBudget("the limit of administrative calls", Limits.MAX_REQUEST_BYTES);

    public Operations(
            NodeServices services,
            RequestValidator validator,
            RequestMemory memory,
            TokenWaits waits,
            ByteBudget dataBudget,
            MeterRegistry metrics) {
        admin = services.admin();
        this.metrics = metrics;
        this.dataBudget = dataBudget;
        events = createDataOperation(
                "events",
                TokenScope.WRITE,
                (request, _) -> {
                    requireService(services.ingest(), "Events", "an ingest node");
                    validator.validateEvents(request);
                    return RequestMemory.estimateEvents(request);
                },
                (request, _) -> requireNonNull(services.ingest()).sendEvents(request));
        barrier = createDataOperation(
                "barrier",
                TokenScope.WRITE,
                (_, _) -> {
                    requireService(services.ingest(), "Barrier requests", "an ingest node");
                    return 0;
                },
                (_, _) -> requireNonNull(services.ingest()).createBarrier());
        deletion = createDataOperation(
                "delete",
                TokenScope.ADMIN,
                (request, _) -> {
                    requireService(services.ingest(), "Deletions", "an ingest node");
                    validator.validateDeletion(request);
                    return RequestMemory.estimateOperation(request);
                },
                (request, _) -> requireNonNull(services.ingest()).deleteRows(request));
        rowOperation = createDataOperation(
                "row_operation",
                TokenScope.ADMIN,
                (request, _) -> {
                    requireService(services.ingest(), "Row operations", "an ingest node");
                    RequestValidator.validateBatchId(request.getBatchId());
                    return RequestMemory.estimateOperation(request);
                },
                (request, _) -> requireNonNull(services.ingest()).sendOperation(request));
        var listings = new SourceListings(atToken -> atToken.isEmpty()
                ? requireNonNull(services.ingest()).listSources()
                : requireNonNull(services.ingest()).listSourcesAt(atToken));
        sources = createDataOperation(
                "sources",
                TokenScope.READ,
                (_, _) -> {
                    requireService(services.ingest(), "Source requests", "an ingest node");
                    return ADMIN_RESPONSE_BYTES;
                },
                (request, _) -> listings.requestList(request.getAtToken()));
        sourceUpdate = createDataOperation(
                "source_update",
                TokenScope.ADMIN,
                (request, _) -> {
                    requireService(services.ingest(), "Source requests", "an ingest node");
                    validator.validateSourceUpdate(request);
                    return RequestMemory.estimateOperation(request);
                },
                (request, _) -> requireNonNull(services.ingest()).updateSources(request));
        fingerprints = createDataOperation(
                "fingerprints",
                TokenScope.ADMIN,
                (_, _) -> {
                    requireService(services.ingest(), "Fingerprint requests", "an ingest node");
                    return Limits.MAX_OPERATION_BYTES;
                },
                (request, _) -> requireNonNull(services.ingest()).readFingerprints(request));
        restoredFingerprints = createDataOperation(
                "restore_fingerprints",
                TokenScope.ADMIN,
                (request, _) -> {
                    requireService(services.ingest(), "Fingerprint requests", "an ingest node");
                    RequestValidator.validateBatchId(request.getBatchId());
                    return RequestMemory.estimateOperation(request);
                },
                (request, _) -> requireNonNull(services.ingest()).restoreFingerprints(request));
        score = createScoringOperation(
                "score",
                (request, _) -> {
                    requireService(services.scoring(), "Score requests", "a replica");
                    validator.validateScore(request);
                    return memory.estimateScore(request);
                },
                (request, reservation) ->
                        waits.scoreCandidates(requireNonNull(services.scoring()), request, reservation));
        int maxIdCount = RequestLimits.fromSchema(memory.schema()).maxIds();
        scoreBatch = createScoringOperation(
                "score_batch",
                (request, _) -> {
                    ScoreBatchHandler.validateBatch(request, maxIdCount);
                    return 0;
                },
                new ScoreBatchHandler(score)::scoreBatch);
        rows = createDataOperation(
                "rows",
                TokenScope.READ,
                (request, isJson) -> {
                    requireService(services.rows(), "Row requests", "a replica or a trainer");
                    validator.validateRows(request);
                    return memory.estimateRows(request, isJson);
                },
                (request, reservation) -> waits.getRows(requireNonNull(services.rows()), request, reservation));
        snapshot = createDataOperation(
                "snapshot",
                TokenScope.ADMIN,
                (request, _) -> {
                    validator.validateSnapshotPart(request);
                    return Limits.MAX_OPERATION_BYTES;
                },
                (request, _) -> admin.readSnapshotPart(request));
        snapshotSteps = createDataOperation(
                "snapshot_steps",
                TokenScope.ADMIN,
                (request, _) -> {
                    validator.validateSnapshotSteps(request);
                    return request.getMaxBytes();
                },
                (request, _) -> admin.readSnapshotSteps(request));
        cut = createAdminOperation("cut", TokenScope.ADMIN, admin::createCut);
        restoredRows = createDataOperation(
                "restore_rows",
                TokenScope.ADMIN,
                (request, _) -> RequestMemory.estimateOperation(request),
                (request, _) -> admin.restoreRows(request));
        deletions = createDataOperation(
                "deletions",
                TokenScope.WRITE,
                (request, _) -> {
                    validator.validateSnapshotPart(convertToPartRequest(request));
                    return Limits.MAX_OPERATION_BYTES;
                },
                (request, _) -> admin.readSnapshotPart(convertToPartRequest(request))
                        .thenApply(part -> part.getLifecycle().getDeletions()));
        export = createDataOperation(
                "export",
                TokenScope.ADMIN,
                (request, _) -> {
                    validator.validateExport(request);
                    return EXPORT_RESPONSE_BYTES;
                },
                (request, _) -> admin.exportShard(request));

        status = createAdminOperation("status", TokenScope.READ, _ -> completedFuture(admin.getStatus()));
        topology = createAdminOperation("topology", TokenScope.READ, _ -> completedFuture(admin.getTopology()));
        overview = createAdminOperation("overview", TokenScope.READ, _ -> admin.getOverview());
        drain = createAdminOperation("drain", TokenScope.ADMIN, _ -> completedFuture(admin.drainNode()));
        health = createAdminOperation("health", TokenScope.READ, _ -> admin.collectHealth());
        remove = createAdminOperation(
                "remove",
                TokenScope.ADMIN,
                request -> completedFuture(RemoveNodeResponse.newBuilder()
                        .setRemoved(admin.removeNode(request.getName()))
                        .build()));
        stopCheck = createAdminOperation("check_stop", TokenScope.READ, admin::checkStop);
        upgradeStatus =
                createAdminOperation("upgrade_status", TokenScope.READ, _ -> completedFuture(admin.getUpgradeStatus()));
        finalization = createAdminOperation(
                "finalize_upgrade",
                TokenScope.ADMIN,
                request -> completedFuture(admin.finalizeUpgrade(request.getClusterVersion())));
        digest = createAdminOperation("digest", TokenScope.ADMIN, (request, reservation) -> {
            validator.validateDigest(request);
            return reservation.failOnAbandonment(admin.getDigest(request));
        });
    }

    private <Q, R> Operation<Q, R> createDataOperation(
            String name,
            TokenScope scope,
            Operation.Validator<Q> validator,
            BiFunction<Q, Reservation, CompletableFuture<R>> handler) {
        return new Operation<>(name, scope, dataBudget, Operation.Kind.DATA, metrics, validator, handler);
    }

    private <Q, R> Operation<Q, R> createScoringOperation(
            String name, Operation.Validator<Q> validator, BiFunction<Q, Reservation, CompletableFuture<R>> handler) {
        return new Operation<>(name, TokenScope.READ, dataBudget, Operation.Kind.SCORING, metrics, validator, handler);
    }

    private <Q, R> Operation<Q, R> createAdminOperation(
            String name, TokenScope scope, Function<Q, CompletableFuture<R>> handler) {
        return createAdminOperation(name, scope, (request, _) -> handler.apply(request));
    }

    private <Q, R> Operation<Q, R> createAdminOperation(
            String name, TokenScope scope, BiFunction<Q, Reservation, CompletableFuture<R>> handler) {
        return new Operation<>(
                name, scope, adminBudget, Operation.Kind.ADMIN, metrics, (_, _) -> ADMIN_RESPONSE_BYTES, handler);
    }

    private static SnapshotPartRequest convertToPartRequest(ListDeletionsRequest request) {
        return SnapshotPartRequest.newBuilder()
                .setShard(request.getShard())
                .setMinToken(request.getMinToken())
                .setLifecycleOnly(true)
                .build();
    }

    private void requireService(@Nullable Object service, String callName, String expectedNode) {
        if (service == null) {
            StatusResponse node = admin.getStatus();
            throw new TuvaluException(
                    ErrorCode.INVALID_ARGUMENT,
                    "%s must be sent to %s, but %s has the role %s; GET /v1/topology lists the nodes"
                            .formatted(callName, expectedNode, node.getName(), node.getRole()));
        }
    }
}
