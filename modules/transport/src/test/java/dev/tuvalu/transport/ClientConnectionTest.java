package dev.tuvalu.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.HostAndPort;
import com.google.protobuf.BytesValue;
import dev.tuvalu.core.runtime.ClosedStream;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ClientConnectionTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delaysAcknowledgementsWhileAStreamIsOpen(boolean hasStream) throws Exception {
        assumeTrue(Epoll.isAvailable());
        var usesQuickAck = new CompletableFuture<Boolean>();
        var recorder = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                usesQuickAck.complete(context.channel().config().getOption(EpollChannelOption.TCP_QUICKACK));
            }
        };
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var sockets = new Sockets(Optional.empty(), 1)) {
            EventLoop loop = sockets.selectLoop();
            var connection = new ClientConnection(loop, new TrafficCounters());
            if (hasStream) {
                var stream = new RemoteStream<BytesValue, BytesValue>(connection, BytesValue.parser());
                loop.execute(() -> stream.start(0, new ClosedStream<>()));
            }
            sockets.connectChannel(
                    loop,
                    HostAndPort.fromParts(listener.getInetAddress().getHostAddress(), listener.getLocalPort()),
                    channel -> channel.pipeline().addLast(connection, recorder),
                    usesQuickAck::completeExceptionally);

            try (Socket server = listener.accept()) {
                server.getOutputStream().write(0);

                assertThat(usesQuickAck.get()).isEqualTo(!hasStream);
            }
        }
    }
}
