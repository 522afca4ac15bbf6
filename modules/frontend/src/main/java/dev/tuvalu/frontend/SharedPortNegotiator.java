package dev.tuvalu.frontend;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.core.security.AnonymousMemory;
import dev.tuvalu.core.security.TlsSettings;
import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.ConnectionGuard;
import dev.tuvalu.frontend.grpc.GrpcCall;
import dev.tuvalu.frontend.grpc.GrpcStreams;
import dev.tuvalu.frontend.http.HttpConnection;
import dev.tuvalu.frontend.http.HttpDispatcher;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.InternalProtocolNegotiator;
import io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.ProtocolNegotiationEvent;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Shares the gRPC server's port with HTTP/1.1. After optional TLS, a connection that starts with the HTTP/2 preface
 * goes to gRPC and any other to the HTTP pipeline. This is the only class that uses internal API of grpc-netty.
 */
final class SharedPortNegotiator implements InternalProtocolNegotiator.ProtocolNegotiator {
    /** "PRI ", the start of the HTTP/2 preface; the method is reserved so that no HTTP/1.1 request has it. */
    private static final int HTTP2_PREFIX = 0x50524920;

    private final @Nullable SslContext sslContext;
    private final HttpDispatcher dispatcher;
    private final Admission admission;
    private final Map<String, GrpcCall.Method<?, ?>> methodsByPath;
    private final AnonymousMemory anonymousMemory = new AnonymousMemory();

    SharedPortNegotiator(
            Optional<TlsSettings> tls,
            HttpDispatcher dispatcher,
            Admission admission,
            Map<String, GrpcCall.Method<?, ?>> methodsByPath) {
        sslContext = tls.map(SharedPortNegotiator::createSslContext).orElse(null);
        this.dispatcher = dispatcher;
        this.admission = admission;
        this.methodsByPath = methodsByPath;
    }

    @Override
    public AsciiString scheme() {
        return AsciiString.of(sslContext == null ? "http" : "https");
    }

    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler grpcHandler) {
        return new ProtocolDetector(grpcHandler);
    }

    @Override
    public void close() {}

    /** Prefers HTTP/1.1, so that browsers and curl, which offer both protocols, reach the JSON interface. */
    private static SslContext createSslContext(TlsSettings tls) {
        try {
            return SslContextBuilder.forServer(tls.createKeyManagerFactory())
                    .sslProvider(SslProvider.JDK)
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            ApplicationProtocolNames.HTTP_1_1,
                            ApplicationProtocolNames.HTTP_2))
                    .build();
        } catch (SSLException error) {
            throw new IllegalArgumentException("Cannot use security.tls.key_store=" + tls.keyStore(), error);
        }
    }

    private final class ProtocolDetector extends ByteToMessageDecoder {
        private final GrpcHttp2ConnectionHandler grpcHandler;
        private @Nullable Future<?> idleTimer;

        ProtocolDetector(GrpcHttp2ConnectionHandler grpcHandler) {
            this.grpcHandler = grpcHandler;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            if (sslContext != null) {
                context.pipeline().addFirst(sslContext.newHandler(context.alloc()));
            }
            context.pipeline()
                    .addFirst(new ConnectionGuard(
                            context.channel(), anonymousMemory, admission.staleConnections, sslContext != null));
            idleTimer = context.executor()
                    .schedule(() -> HttpConnection.closeConnection(context), HttpConnection.IDLE_NANOS, NANOSECONDS);
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) {
            if (idleTimer != null) {
                idleTimer.cancel(false);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
            // The event starts the gRPC handshake, so it is withheld until the protocol is known.
            if (!(event instanceof ProtocolNegotiationEvent)) {
                super.userEventTriggered(context, event);
            }
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            if (input.readableBytes() < Integer.BYTES) {
                return;
            }
            ChannelPipeline pipeline = context.pipeline();
            ConnectionGuard guard = pipeline.get(ConnectionGuard.class);
            if (input.getInt(input.readerIndex()) == HTTP2_PREFIX) {
                pipeline.addAfter(
                        context.name(),
                        null,
                        InternalProtocolNegotiators.serverPlaintext().newHandler(grpcHandler));
                var _ = new GrpcStreams(grpcHandler, context.channel(), guard, admission, methodsByPath);
                context.fireUserEventTriggered(InternalProtocolNegotiationEvent.getDefault());
            } else {
                // The last handler buffers the writes of gRPC until its handshake ends.
                pipeline.removeLast();
                HttpConnection.initializePipeline(pipeline, guard, dispatcher, admission.transferTimeout);
            }
            pipeline.remove(this);
        }
    }
}
