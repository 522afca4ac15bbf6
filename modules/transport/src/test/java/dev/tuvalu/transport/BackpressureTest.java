package dev.tuvalu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BytesValue;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.core.runtime.PeerRequirement;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackpressureTest extends TransportFixture {
    private static final BytesValue LARGE_MESSAGE = createMessage(Connection.MAX_QUEUED_BYTES / 4 - 100);
    private static final RpcMethod<BytesValue, BytesValue> FETCH = createMethod("Fetch", TrafficClass.BULK);

    @Test
    void refusesRequestsBeyondTheQueueLimitAndKeepsServingOtherPeers() throws Exception {
        NettyTransport client = startTransport();
        try (var pausedPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + pausedPeer.getLocalPort();

            List<CompletableFuture<BytesValue>> calls = Stream.generate(
                            () -> client.call(address, ECHO, LARGE_MESSAGE, LONG_TIMEOUT))
                    .limit(5)
                    .toList();

            assertFailure(calls.getLast(), ErrorCode.OVERLOADED, "send queue is full");
            assertThat(callEcho(client, startTransport().getAddress()).get()).isEqualTo(SMALL_MESSAGE);
        }
    }

    @Test
    void replacesResponsesBeyondTheQueueLimitWithFailures() {
        EmbeddedChannel channel = createUnwritableServerChannel();

        sendRequests(channel, 6);
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
        channel.runPendingTasks();

        List<String> labels = new ArrayList<>();
        var decoder = new FrameDecoder(frame -> labels.add(frame.label()));
        for (ByteBuf buffer = channel.readOutbound(); buffer != null; buffer = channel.readOutbound()) {
            decoder.decodeBytes(buffer);
            buffer.release();
            channel.runPendingTasks();
        }
        assertThat(labels).containsExactly("", "", "", "", "UNAVAILABLE", "UNAVAILABLE");
    }

    @Test
    void disconnectsAPeerThatKeepsCallingWithoutReading() {
        EmbeddedChannel channel = createUnwritableServerChannel();

        sendRequests(channel, Connection.MAX_QUEUED_FRAMES);
        assertThat(channel.isOpen()).isTrue();
        sendRequests(channel, 1);

        assertThat(channel.isOpen()).isFalse();
    }

    private static EmbeddedChannel createUnwritableServerChannel() {
        var methods = new MethodRegistry();
        methods.registerHandler(FETCH, _ -> CompletableFuture.completedFuture(LARGE_MESSAGE));
        var channel = new EmbeddedChannel();
        channel.pipeline()
                .addLast(new ServerConnection(channel, new TrafficCounters(), methods, 1, () -> PeerRequirement.NONE));
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        return channel;
    }

    private static void sendRequests(EmbeddedChannel channel, int count) {
        for (int callId = 0; callId < count; callId++) {
            channel.writeInbound(new Frame(callId, FETCH.name(), SMALL_MESSAGE).encodeFrame(channel.alloc()));
        }
    }
}
