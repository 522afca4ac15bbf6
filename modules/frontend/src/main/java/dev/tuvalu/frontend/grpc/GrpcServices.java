package dev.tuvalu.frontend.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.GrpcErrors;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AdminGrpc;
import dev.tuvalu.api.v1.IngestGrpc;
import dev.tuvalu.api.v1.RowsGrpc;
import dev.tuvalu.api.v1.ScoringGrpc;
import dev.tuvalu.frontend.admission.AccessControl;
import dev.tuvalu.frontend.operation.Operation;
import dev.tuvalu.frontend.operation.Operations;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The gRPC services of a node: the operations, health and reflection. */
public final class GrpcServices {
    private static final Metadata.Key<String> AUTHORIZATION_KEY =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final Operations operations;
    private final AccessControl access;
    private final int maxMessageBytes;
    private final Map<String, GrpcCall.Method<?, ?>> methodsByPath = new HashMap<>();
    private final HealthStatusManager health = new HealthStatusManager();

    public GrpcServices(Operations operations, AccessControl access, int maxMessageBytes) {
        this.operations = operations;
        this.access = access;
        this.maxMessageBytes = maxMessageBytes;
    }

    // Clients such as older releases of grpcurl know only the deprecated v1alpha reflection service.
    @SuppressWarnings("deprecation")
    public List<ServerServiceDefinition> createDefinitions() {
        return List.of(
                ServerServiceDefinition.builder(IngestGrpc.getServiceDescriptor())
                        .addMethod(bindMethod(IngestGrpc.getSendEventsMethod(), operations.events))
                        .addMethod(bindMethod(IngestGrpc.getCreateBarrierMethod(), operations.barrier))
                        .addMethod(bindMethod(IngestGrpc.getListSourcesMethod(), operations.sources))
                        .addMethod(bindMethod(IngestGrpc.getUpdateSourcesMethod(), operations.sourceUpdate))
                        .addMethod(bindMethod(IngestGrpc.getDeleteRowsMethod(), operations.deletion))
                        .addMethod(bindMethod(IngestGrpc.getReadFingerprintsMethod(), operations.fingerprints))
                        .addMethod(
                                bindMethod(IngestGrpc.getRestoreFingerprintsMethod(), operations.restoredFingerprints))
                        .addMethod(bindMethod(
                                IngestGrpc.getSendOperationMethod(),
                                operations.rowOperation,
                                Limits.MAX_OPERATION_REQUEST_BYTES))
                        .build(),
                ServerServiceDefinition.builder(ScoringGrpc.getServiceDescriptor())
                        .addMethod(bindMethod(ScoringGrpc.getScoreMethod(), operations.score))
                        .addMethod(bindMethod(ScoringGrpc.getScoreBatchMethod(), operations.scoreBatch))
                        .build(),
                ServerServiceDefinition.builder(RowsGrpc.getServiceDescriptor())
                        .addMethod(bindMethod(RowsGrpc.getGetRowsMethod(), operations.rows))
                        .build(),
                ServerServiceDefinition.builder(AdminGrpc.getServiceDescriptor())
                        .addMethod(bindMethod(AdminGrpc.getGetStatusMethod(), operations.status))
                        .addMethod(bindMethod(AdminGrpc.getGetTopologyMethod(), operations.topology))
                        .addMethod(bindMethod(AdminGrpc.getGetDigestMethod(), operations.digest))
                        .addMethod(bindMethod(AdminGrpc.getExportShardMethod(), operations.export))
                        .addMethod(bindMethod(AdminGrpc.getReadSnapshotPartMethod(), operations.snapshot))
                        .addMethod(bindMethod(AdminGrpc.getReadSnapshotStepsMethod(), operations.snapshotSteps))
                        .addMethod(bindMethod(AdminGrpc.getCreateCutMethod(), operations.cut))
                        .addMethod(bindMethod(
                                AdminGrpc.getRestoreRowsMethod(), operations.restoredRows, Limits.MAX_REQUEST_BYTES))
                        .addMethod(bindMethod(AdminGrpc.getListDeletionsMethod(), operations.deletions))
                        .addMethod(bindMethod(AdminGrpc.getDrainMethod(), operations.drain))
                        .addMethod(bindMethod(AdminGrpc.getGetHealthMethod(), operations.health))
                        .addMethod(bindMethod(AdminGrpc.getRemoveNodeMethod(), operations.remove))
                        .addMethod(bindMethod(AdminGrpc.getCheckStopMethod(), operations.stopCheck))
                        .addMethod(bindMethod(AdminGrpc.getGetUpgradeStatusMethod(), operations.upgradeStatus))
                        .addMethod(bindMethod(AdminGrpc.getFinalizeUpgradeMethod(), operations.finalization))
                        .build(),
                health.getHealthService().bindService(),
                protectReflection(ProtoReflectionServiceV1.newInstance()),
                protectReflection(ProtoReflectionService.newInstance()));
    }

    /** Returns the operations of {@link #createDefinitions} by their HTTP/2 paths. */
    public Map<String, GrpcCall.Method<?, ?>> getMethodsByPath() {
        return Map.copyOf(methodsByPath);
    }

    public void updateHealth(boolean isReady) {
        health.setStatus(
                HealthStatusManager.SERVICE_NAME_ALL_SERVICES,
                isReady ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
    }

    private <Q extends Message, R extends Message> ServerMethodDefinition<Q, R> bindMethod(
            MethodDescriptor<Q, R> descriptor, Operation<Q, R> operation) {
        return bindMethod(descriptor, operation, maxMessageBytes);
    }

    /** {@link GrpcStreams} serves the calls, so the definition only describes the method for reflection. */
    @SuppressWarnings("unchecked") // The prototype has the type of the request.
    private <Q extends Message, R extends Message> ServerMethodDefinition<Q, R> bindMethod(
            MethodDescriptor<Q, R> descriptor, Operation<Q, R> operation, int maxRequestBytes) {
        Q prototype = Objects.requireNonNull(
                ((PrototypeMarshaller<Q>) descriptor.getRequestMarshaller()).getMessagePrototype());
        var method = new GrpcCall.Method<>(
                operation, prototype.getDescriptorForType(), (Parser<Q>) prototype.getParserForType(), maxRequestBytes);
        methodsByPath.put("/" + descriptor.getFullMethodName(), method);
        return ServerMethodDefinition.create(
                descriptor,
                (call, _) -> refuseCall(
                        call,
                        ErrorMessages.createInvalidArgument(
                                "headers", "repeat content-type or grpc-encoding; expected each at most once")));
    }

    private static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, TuvaluException error) {
        call.close(GrpcErrors.toStatus(error), GrpcErrors.createTrailers(error));
        return new ServerCall.Listener<>() {};
    }

    private ServerServiceDefinition protectReflection(BindableService service) {
        return ServerInterceptors.intercept(service, new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                try {
                    access.checkAccess(AccessControl.Level.OPEN_ON_LOOPBACK, headers.get(AUTHORIZATION_KEY));
                } catch (TuvaluException error) {
                    return refuseCall(call, error);
                }
                return next.startCall(call, headers);
            }
        });
    }
}
