package dev.tuvalu.frontend;

import com.google.protobuf.Message;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AdminGrpc;
import dev.tuvalu.api.v1.IngestGrpc;
import dev.tuvalu.api.v1.RowsGrpc;
import dev.tuvalu.api.v1.ScoringGrpc;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import java.util.List;

/** The gRPC services of a node: the operations, health and reflection. */
final class GrpcServices {
    private final Operations operations;
    private final AccessControl access;
    private final BulkExecutor bulkExecutor;
    private final HealthStatusManager health = new HealthStatusManager();

    GrpcServices(Operations operations, AccessControl access, BulkExecutor bulkExecutor) {
        this.operations = operations;
        this.access = access;
        this.bulkExecutor = bulkExecutor;
    }

    // Clients such as older releases of grpcurl know only the deprecated v1alpha reflection service.
    @SuppressWarnings("deprecation")
    List<ServerServiceDefinition> createDefinitions() {
        return List.of(
                ServerServiceDefinition.builder(IngestGrpc.getServiceDescriptor())
                        .addMethod(IngestGrpc.getSendEventsMethod(), createHandler(operations.events))
                        .addMethod(IngestGrpc.getCreateBarrierMethod(), createHandler(operations.barrier))
                        .build(),
                ServerInterceptors.intercept(
                        ServerServiceDefinition.builder(ScoringGrpc.getServiceDescriptor())
                                .addMethod(ScoringGrpc.getScoreMethod(), createHandler(operations.score))
                                .build(),
                        new BacklogInterceptor(operations.score)),
                ServerServiceDefinition.builder(RowsGrpc.getServiceDescriptor())
                        .addMethod(RowsGrpc.getGetRowsMethod(), createHandler(operations.rows))
                        .build(),
                ServerServiceDefinition.builder(AdminGrpc.getServiceDescriptor())
                        .addMethod(AdminGrpc.getGetStatusMethod(), createHandler(operations.status))
                        .addMethod(AdminGrpc.getGetTopologyMethod(), createHandler(operations.topology))
                        .addMethod(AdminGrpc.getGetDigestMethod(), createHandler(operations.digest))
                        .addMethod(AdminGrpc.getExportShardMethod(), createHandler(operations.export))
                        .addMethod(AdminGrpc.getDrainMethod(), createHandler(operations.drain))
                        .build(),
                health.getHealthService().bindService(),
                protectReflection(ProtoReflectionServiceV1.newInstance()),
                protectReflection(ProtoReflectionService.newInstance()));
    }

    void updateHealth(boolean isReady) {
        health.setStatus(
                HealthStatusManager.SERVICE_NAME_ALL_SERVICES,
                isReady ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
    }

    private <Q extends Message, R extends Message> ServerCallHandler<Q, R> createHandler(Operation<Q, R> operation) {
        return new GrpcCallHandler<>(operation, access, bulkExecutor);
    }

    private ServerServiceDefinition protectReflection(BindableService service) {
        return ServerInterceptors.intercept(service, new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                try {
                    access.checkAccess(
                            AccessControl.Level.OPEN_ON_LOOPBACK, headers.get(GrpcCallHandler.AUTHORIZATION_KEY));
                } catch (TuvaluException error) {
                    return GrpcCallHandler.refuseCall(call, error);
                }
                return next.startCall(call, headers);
            }
        });
    }
}
