package dev.tuvalu.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.tuvalu.api.ByteBudget;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.BarrierRequest;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.DrainRequest;
import dev.tuvalu.api.v1.DrainResponse;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.StatusRequest;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.TopologyRequest;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.core.service.RowService;
import dev.tuvalu.core.service.ScoringService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import org.jspecify.annotations.Nullable;

/** Every call of the public interface, bound to one node's services. Both protocols dispatch to these. */
final class Operations {
    final Operation<SendEventsRequest, TokenResponse> events;
    final Operation<BarrierRequest, TokenResponse> barrier;
    final Operation<ScoreRequest, ScoreResponse> score;
    final Operation<RowsRequest, RowsResponse> rows;
    final Operation<StatusRequest, StatusResponse> status;
    final Operation<TopologyRequest, Topology> topology;
    final Operation<Empty, Overview> overview;
    final Operation<DigestRequest, DigestResponse> digest;
    final Operation<ExportShardRequest, ExportShardResponse> export;
    final Operation<DrainRequest, DrainResponse> drain;

    private final AdminService admin;

    Operations(NodeServices services, RequestValidator validator, long maxInFlightBytes, MeterRegistry metrics) {
        admin = services.admin();
        var dataBudget = new ByteBudget("frontend.max_in_flight_size", maxInFlightBytes);
        Gauge.builder("tuvalu.api.in.flight", dataBudget, ByteBudget::getUsedBytes)
                .description("The admitted size of pending requests")
                .baseUnit("bytes")
                .register(metrics);
        events = new Operation<>("events", dataBudget, metrics, request -> {
            IngestService ingest = requireService(services.ingest(), "Events", "an ingest node");
            validator.validateEvents(request);
            return ingest.sendEvents(request);
        });
        barrier = new Operation<>("barrier", dataBudget, metrics, _ -> {
            IngestService ingest = requireService(services.ingest(), "Barrier requests", "an ingest node");
            return ingest.createBarrier();
        });
        score = new Operation<>("score", dataBudget, metrics, request -> {
            ScoringService scoring = requireService(services.scoring(), "Score requests", "a replica");
            validator.validateScore(request);
            return scoring.scoreCandidates(request);
        });
        rows = new Operation<>("rows", dataBudget, metrics, request -> {
            RowService rowService = requireService(services.rows(), "Row requests", "a replica or a trainer");
            validator.validateRows(request);
            return rowService.getRows(request);
        });

        // A separate budget keeps an overloaded node observable.
        var adminBudget = new ByteBudget("the limit of administrative calls", Limits.MAX_REQUEST_BYTES);
        status = new Operation<>("status", adminBudget, metrics, _ -> completedFuture(admin.getStatus()));
        topology = new Operation<>("topology", adminBudget, metrics, _ -> completedFuture(admin.getTopology()));
        overview = new Operation<>("overview", adminBudget, metrics, _ -> admin.getOverview());
        drain = new Operation<>("drain", adminBudget, metrics, _ -> completedFuture(admin.drainNode()));
        digest = new Operation<>("digest", adminBudget, metrics, request -> {
            validator.validateDigest(request);
            return admin.getDigest(request);
        });
        export = new Operation<>("export", adminBudget, metrics, request -> {
            validator.validateExport(request);
            return admin.exportShard(request);
        });
    }

    private <S> S requireService(@Nullable S service, String callName, String expectedNode) {
        if (service == null) {
            StatusResponse node = admin.getStatus();
            throw new TuvaluException(
                    ErrorCode.INVALID_ARGUMENT,
                    "%s must be sent to %s, but %s has the role %s; GET /v1/topology lists the nodes"
                            .formatted(callName, expectedNode, node.getName(), node.getRole()));
        }
        return service;
    }
}
