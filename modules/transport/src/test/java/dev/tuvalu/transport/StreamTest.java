package dev.tuvalu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BytesValue;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.PeerRequirement;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.core.runtime.StreamListener;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamTest extends TransportFixture {
    private static final RpcMethod<BytesValue, BytesValue> STREAM = createMethod("Stream", TrafficClass.STREAM);

    /** Collects the size of each message, then the reason for the close. */
    private static final class Recorder implements StreamListener<BytesValue> {
        final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        volatile String threadName = "";

        @Override
        public void handleMessage(BytesValue message) {
            threadName = Thread.currentThread().getName();
            events.add(message.getValue().size());
        }

        @Override
        public void handleClose(String reason) {
            events.add(reason);
        }
    }

    private final Recorder clientEvents = new Recorder();
    private final Recorder serverEvents = new Recorder();
    private final CompletableFuture<MessageStream<BytesValue>> serverEnd = new CompletableFuture<>();
    private NettyTransport client;
    private NettyTransport server;

    @BeforeEach
    void startTransports() {
        client = startTransport();
        server = startTransport();
        server.registerStream(STREAM, (first, stream) -> {
            serverEvents.handleMessage(first);
            serverEnd.complete(stream);
            return serverEvents;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversMessagesInOrderAndThenTheClose(boolean isLocal) throws Exception {
        MessageStream<BytesValue> stream = openStream(isLocal ? server : client);
        for (int sizeBytes = 1; sizeBytes < 1000; sizeBytes++) {
            stream.send(createMessage(sizeBytes));
        }
        serverEnd.get().send(createMessage(7));
        assertThat(clientEvents.events.take()).isEqualTo(7);
        stream.close("finished");

        for (int sizeBytes = 0; sizeBytes < 1000; sizeBytes++) {
            assertThat(serverEvents.events.take()).isEqualTo(sizeBytes);
        }
        assertThat(serverEvents.events.take()).isEqualTo("finished");
    }

    @Test
    void requirementEndsTheStreamsAndCallsOfAnOlderReleaseOnly() throws Exception {
        NettyTransport oldClient = startTransportOfRelease(1);
        var heartbeat = createMethod("Heartbeat", TrafficClass.CONTROL);
        server.register(heartbeat, CompletableFuture::completedFuture);
        openStream(oldClient);
        assertThat(serverEvents.events.take()).isEqualTo(0);
        MessageStream<BytesValue> currentStream = openStream(startTransportOfRelease(2));
        assertThat(serverEvents.events.take()).isEqualTo(0);

        server.setPeerRequirement(new PeerRequirement(2, name -> !name.equals("Heartbeat")));

        assertThat(clientEvents.events.take()).isInstanceOf(String.class);
        assertThat(serverEvents.events.take()).isInstanceOf(String.class);
        currentStream.send(createMessage(7));
        assertThat(serverEvents.events.take()).isEqualTo(7);
        NettyTransport secondOldClient = startTransportOfRelease(1);
        openStream(secondOldClient);
        assertThat(clientEvents.events.take()).isEqualTo(PeerRequirement.REFUSAL_MESSAGE);
        assertFailure(
                callEcho(secondOldClient, server.getAddress()), ErrorCode.UNAVAILABLE, PeerRequirement.REFUSAL_MESSAGE);
        assertThat(oldClient
                        .call(server.getAddress(), heartbeat, SMALL_MESSAGE, LONG_TIMEOUT)
                        .get())
                .isEqualTo(SMALL_MESSAGE);
    }

    @Test
    void closesWhenThePeerHasNoHandler() throws Exception {
        server.openStream(client.getAddress(), STREAM, createMessage(0), clientEvents);

        assertThat(clientEvents.events.take()).isEqualTo("The node has no handler for Stream");
    }

    @Test
    void closesBothEndsWithTheConnection() throws Exception {
        openStream(client);
        assertThat(serverEvents.events.take()).isEqualTo(0);

        client.close();

        assertThat(serverEvents.events.take()).isInstanceOf(String.class);
        assertThat(clientEvents.events.take()).isInstanceOf(String.class);
    }

    @Test
    void receivesOnTheLoopThatOpenedTheStream() throws Exception {
        try (var loop = new ThreadEventLoop("caller")) {
            loop.execute(() -> openStream(client));
            serverEnd.get().send(createMessage(7));

            assertThat(clientEvents.events.take()).isEqualTo(7);
            assertThat(clientEvents.threadName).isEqualTo("caller");
        }
    }

    private MessageStream<BytesValue> openStream(NettyTransport caller) {
        return caller.openStream(server.getAddress(), STREAM, createMessage(0), clientEvents);
    }
}
