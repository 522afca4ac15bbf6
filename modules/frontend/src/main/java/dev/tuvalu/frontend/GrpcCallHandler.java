package dev.tuvalu.frontend;

import com.google.protobuf.Message;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.GrpcErrors;
import dev.tuvalu.api.TuvaluException;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Serves one operation as a unary gRPC method. A call is authenticated and admitted before its message is read. */
final class GrpcCallHandler<Q extends Message, R extends Message> implements ServerCallHandler<Q, R> {
    static final Metadata.Key<String> AUTHORIZATION_KEY =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final Operation<Q, R> operation;
    private final AccessControl access;
    private final BulkExecutor bulkExecutor;

    GrpcCallHandler(Operation<Q, R> operation, AccessControl access, BulkExecutor bulkExecutor) {
        this.operation = operation;
        this.access = access;
        this.bulkExecutor = bulkExecutor;
    }

    @Override
    public ServerCall.Listener<Q> startCall(ServerCall<Q, R> call, Metadata headers) {
        try {
            access.checkAccess(AccessControl.Level.TOKEN, headers.get(AUTHORIZATION_KEY));
            var listener = new RequestListener(call, operation.reserveCapacity());
            call.request(1);
            return listener;
        } catch (TuvaluException error) {
            return refuseCall(call, operation.recordFailure(error));
        }
    }

    /** Ends a call with an error, and returns a listener that ignores its messages. */
    static <T> ServerCall.Listener<T> refuseCall(ServerCall<T, ?> call, TuvaluException error) {
        call.close(GrpcErrors.toStatus(error), GrpcErrors.createTrailers(error));
        return new ServerCall.Listener<>() {};
    }

    /** The reservation is held by the stream until it is closed, and by the service until it has responded. */
    private final class RequestListener extends ServerCall.Listener<Q> {
        private final ServerCall<Q, R> call;
        private final Reservation reservation;
        private final long startNanos = System.nanoTime();
        private final AtomicInteger holderCount = new AtomicInteger(1);
        private @Nullable Q request;

        RequestListener(ServerCall<Q, R> call, Reservation reservation) {
            this.call = call;
            this.reservation = reservation;
        }

        @Override
        public void onMessage(Q message) {
            request = message;
        }

        @Override
        public void onHalfClose() {
            try {
                if (request == null) {
                    throw ErrorMessages.createInvalidArgument("request", "the call has no message; expected one");
                }
                reservation.addBytes(request.getSerializedSize());
                executeRequest(request);
            } catch (TuvaluException error) {
                refuseCall(call, operation.recordFailure(error));
            }
        }

        @Override
        public void onCancel() {
            releaseHolder();
        }

        @Override
        public void onComplete() {
            releaseHolder();
        }

        private void executeRequest(Q message) {
            holderCount.incrementAndGet();
            bulkExecutor.executeBySize(message.getSerializedSize(), () -> {
                var _ = operation.executeRequest(message).whenComplete((response, error) -> {
                    releaseHolder();
                    if (error == null) {
                        bulkExecutor.executeBySize(response.getSerializedSize(), () -> sendResponse(response));
                    } else {
                        refuseCall(call, operation.recordFailure(error));
                    }
                });
            });
        }

        private void sendResponse(R response) {
            call.sendHeaders(new Metadata());
            call.sendMessage(response);
            operation.recordSuccess(startNanos);
            call.close(Status.OK, new Metadata());
        }

        private void releaseHolder() {
            if (holderCount.decrementAndGet() == 0) {
                reservation.releaseBytes();
            }
        }
    }
}
