package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.GrpcErrors;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AdminGrpc;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoringGrpc;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** One gRPC connection to a node, and unary calls over it. Thread-safe. */
final class GrpcChannel implements AutoCloseable {
    private static final String URL_ERROR = "url is \"%s\"; expected http://HOST:PORT or https://HOST:PORT";
    private static final Metadata.Key<String> AUTHORIZATION_KEY =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
    private static final long RECONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
    private static final int KEEPALIVE_SECONDS = 10;
    private static final int MAX_RESPONSE_BYTES = 256 << 20;

    /** Replaces gRPC deadlines, whose timers wake an I/O thread and cost a sixth of a call's CPU time. */
    private static final Timer TIMEOUTS =
            new HashedWheelTimer(new DefaultThreadFactory("tuvalu-client-timeouts", true), 20, MILLISECONDS);

    /** With gRPC's default of two threads per core, nearly every request and every response wakes a sleeping one. */
    static final EventLoopGroup IO_THREADS = new MultiThreadIoEventLoopGroup(
            (Runtime.getRuntime().availableProcessors() + 1) / 2,
            new DefaultThreadFactory("tuvalu-client-io", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

    private final String url;
    private final String authorization;
    private final ManagedChannel channel;
    private final CallLimiter dataCalls = new CallLimiter(System.nanoTime());
    private final CallLimiter adminCalls = new CallLimiter(System.nanoTime());

    private final ScoringLimiter scoringCalls = new ScoringLimiter(System.nanoTime());

    /** Shared, so that refusing a call is cheap. */
    private final TuvaluException overloadError;

    private volatile long lastReconnectNanos = System.nanoTime();

    GrpcChannel(String url, ClientSettings settings) {
        this.url = url;
        authorization = "Bearer " + settings.apiToken();
        boolean usesTls = url.startsWith("https://");
        checkArgument(usesTls || url.startsWith("http://"), URL_ERROR, url);
        URI uri = URI.create(url);
        checkArgument((uri.getHost() != null && uri.getPort() > 0) || HostResolver.isApplicable(uri), URL_ERROR, url);
        ChannelCredentials credentials =
                usesTls ? createTlsCredentials(settings.trustManagers()) : InsecureChannelCredentials.create();
        channel = createChannel(uri, credentials);
        overloadError =
                new TuvaluException(ErrorCode.OVERLOADED, url + ": too many calls are pending on this connection");
    }

    <Q, R> CompletableFuture<R> startCall(MethodDescriptor<Q, R> method, Q request, long timeoutNanos) {
        CallLimiter limiter = AdminGrpc.SERVICE_NAME.equals(method.getServiceName()) ? adminCalls : dataCalls;
        int weight = request instanceof ScoreBatchRequest ? Limits.SCORE_BATCH_WEIGHT : 1;
        if (!limiter.tryAddCall(weight, System.nanoTime())) {
            return CompletableFuture.failedFuture(overloadError);
        }
        boolean isScoring = ScoringGrpc.SERVICE_NAME.equals(method.getServiceName());
        if (isScoring && !scoringCalls.tryAddCall(weight, System.nanoTime())) {
            limiter.removeCall(weight);
            return CompletableFuture.failedFuture(overloadError);
        }
        ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
        var headers = new Metadata();
        headers.put(AUTHORIZATION_KEY, authorization);
        var listener = new ResponseListener<R>(limiter, weight, isScoring);
        call.start(listener, headers);
        call.sendMessage(request);
        call.halfClose();
        // This wakes the I/O thread, which would go back to sleep if the message were not queued yet.
        call.request(1);
        Timeout timeout = TIMEOUTS.newTimeout(
                ignored -> call.cancel("no response within " + NANOSECONDS.toMillis(timeoutNanos) + " ms", null),
                timeoutNanos,
                NANOSECONDS);
        var unused = listener.result.whenComplete((unusedResult, error) -> {
            timeout.cancel();
            if (error != null) {
                // After a refusal on the headers, gRPC would still send the queued message. Cancelling discards it.
                call.cancel("The call has failed", null);
            }
        });
        return listener.result;
    }

    int getPendingDataCallCount() {
        return dataCalls.getCallCount();
    }

    /** Fails the calls in flight. */
    @Override
    public void close() {
        channel.shutdownNow();
    }

    /** The reconnect backoff of gRPC grows to two minutes, which would keep a restarted node unused for as long. This also resolves its name again. */
    private void resetReconnectBackoff() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastReconnectNanos >= RECONNECT_INTERVAL_NANOS) {
            lastReconnectNanos = nowNanos;
            channel.resetConnectBackoff();
        }
    }

    private static ManagedChannel createChannel(URI uri, ChannelCredentials credentials) {
        NettyChannelBuilder builder = HostResolver.isApplicable(uri)
                ? NettyChannelBuilder.forTarget(HostResolver.formatTarget(uri), credentials)
                : NettyChannelBuilder.forAddress(uri.getHost(), uri.getPort(), credentials);
        return builder.eventLoopGroup(IO_THREADS)
                .channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .directExecutor()
                .disableRetry()
                // A fixed window also turns off the pings of gRPC's bandwidth estimation.
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .disableServiceConfigLookUp()
                .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, SECONDS)
                .maxInboundMessageSize(MAX_RESPONSE_BYTES)
                .build();
    }

    private static ChannelCredentials createTlsCredentials(@Nullable TrustManagerFactory trustManagers) {
        return trustManagers == null
                ? TlsChannelCredentials.create()
                : TlsChannelCredentials.newBuilder()
                        .trustManager(trustManagers.getTrustManagers())
                        .build();
    }

    private final class ResponseListener<R> extends ClientCall.Listener<R> {
        private final CompletableFuture<R> result = new CompletableFuture<>();
        private final CallLimiter limiter;
        private final int weight;
        private final boolean isScoring;
        private @Nullable R response;

        ResponseListener(CallLimiter limiter, int weight, boolean isScoring) {
            this.isScoring = isScoring;
            this.limiter = limiter;
            this.weight = weight;
        }

        @Override
        public void onMessage(R message) {
            response = message;
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            limiter.removeCall(weight);
            if (isScoring) {
                scoringCalls.removeCall(weight, status.getCode() == Status.Code.RESOURCE_EXHAUSTED, System.nanoTime());
            }
            if (status.isOk() && response != null) {
                result.complete(response);
                return;
            }
            TuvaluException error = GrpcErrors.toTuvaluException(status, trailers);
            if (error.getCode() == ErrorCode.OVERLOADED && !isScoring) {
                limiter.recordRefusal(System.nanoTime());
            }
            if (!trailers.containsKey(GrpcErrors.ERROR_CODE_KEY)) {
                resetReconnectBackoff();
                error = new TuvaluException(error.getCode(), url + ": " + error.getMessage(), error.getCause());
            }
            result.completeExceptionally(error);
        }
    }
}
