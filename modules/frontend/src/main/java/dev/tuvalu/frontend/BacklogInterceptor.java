package dev.tuvalu.frontend;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import io.grpc.Attributes;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import java.util.Objects;

/** Applies a {@link BacklogLimiter} per connection to the calls of one operation. */
final class BacklogInterceptor implements ServerInterceptor {
    private static final Attributes.Key<BacklogLimiter> LIMITER_KEY = Attributes.Key.create("backlog-limiter");

    static final ServerTransportFilter TRANSPORT_FILTER = new ServerTransportFilter() {
        @Override
        public Attributes transportReady(Attributes attributes) {
            return attributes.toBuilder().set(LIMITER_KEY, new BacklogLimiter()).build();
        }
    };

    private final Operation<?, ?> operation;

    /** Shared and never thrown, because a refusal must cost much less than a response. */
    private final TuvaluException refusal = new TuvaluException(
            ErrorCode.OVERLOADED,
            "More than %d requests are queued on this connection; use more connections or replicas"
                    .formatted(BacklogLimiter.MAX_BACKLOG));

    BacklogInterceptor(Operation<?, ?> operation) {
        this.operation = operation;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        BacklogLimiter limiter = Objects.requireNonNull(call.getAttributes().get(LIMITER_KEY));
        if (!limiter.tryAddCall(System.nanoTime())) {
            return GrpcCallHandler.refuseCall(call, operation.recordFailure(refusal));
        }
        return new BacklogListener<>(next.startCall(call, headers), limiter);
    }

    private static final class BacklogListener<Q> extends SimpleForwardingServerCallListener<Q> {
        private final BacklogLimiter limiter;
        private boolean isQueued = true;

        BacklogListener(ServerCall.Listener<Q> delegate, BacklogLimiter limiter) {
            super(delegate);
            this.limiter = limiter;
        }

        @Override
        public void onHalfClose() {
            leaveBacklog();
            super.onHalfClose();
        }

        @Override
        public void onCancel() {
            leaveBacklog();
            super.onCancel();
        }

        @Override
        public void onComplete() {
            leaveBacklog();
            super.onComplete();
        }

        private void leaveBacklog() {
            if (isQueued) {
                isQueued = false;
                limiter.removeCall();
            }
        }
    }
}
