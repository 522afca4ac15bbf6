package dev.tuvalu.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NettyTransportTest extends TransportFixture {
    private static final RpcMethod<BytesValue, BytesValue> CUSTOM = createMethod("Custom", TrafficClass.CONTROL);

    private NettyTransport client;
    private NettyTransport server;

    @BeforeEach
    void startTransports() {
        client = startTransport();
        server = startTransport();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 100_000, 70 << 20})
    void carriesMessagesOfAnySize(int payloadBytes) throws Exception {
        BytesValue message = createMessage(payloadBytes);

        BytesValue response =
                client.call(server.getAddress(), ECHO, message, LONG_TIMEOUT).get();

        assertThat(response.equals(message)).isTrue();
    }

    @Test
    void matchesConcurrentResponsesToTheirRequests() throws Exception {
        server.register(CUSTOM, request -> CompletableFuture.supplyAsync(() -> request));

        List<CompletableFuture<BytesValue>> calls = IntStream.range(0, 5000)
                .parallel()
                .mapToObj(index -> client.call(server.getAddress(), CUSTOM, createMessage(index), LONG_TIMEOUT))
                .toList();

        for (int index = 0; index < calls.size(); index++) {
            assertThat(calls.get(index).get()).isEqualTo(createMessage(index));
        }
    }

    @Test
    void passesTheMessageItselfToItsOwnAddress() throws Exception {
        assertThat(callEcho(server, server.getAddress()).get()).isSameAs(SMALL_MESSAGE);
    }

    @Test
    void resolvesHostNames() throws Exception {
        assertThat(callEcho(client, "localhost:" + getPort(server)).get()).isEqualTo(SMALL_MESSAGE);
    }

    @ParameterizedTest
    @EnumSource
    void carriesTheCodeAndMessageOfAFailure(ErrorCode code) {
        server.register(
                CUSTOM,
                request -> CompletableFuture.completedFuture(request).thenApply(_ -> {
                    throw new TuvaluException(code, "shard=7");
                }));

        assertFailure(callCustom(client, LONG_TIMEOUT), code, "shard=7");
        assertFailure(callCustom(server, LONG_TIMEOUT), code, "shard=7");
    }

    @Test
    void reportsAnUnexpectedHandlerExceptionAsInternal() {
        server.register(CUSTOM, _ -> {
            throw new ArithmeticException("overflow");
        });

        assertFailure(callCustom(client, LONG_TIMEOUT), ErrorCode.INTERNAL, "overflow");
        assertFailure(callCustom(server, LONG_TIMEOUT), ErrorCode.INTERNAL, "overflow");
    }

    @Test
    void reportsAMissingHandlerAsUnavailable() {
        assertFailure(callCustom(client, LONG_TIMEOUT), ErrorCode.UNAVAILABLE, "no handler for Custom");
    }

    @Test
    void timesOutAndIgnoresTheLateResponse() throws Exception {
        var response = new CompletableFuture<BytesValue>();
        server.register(CUSTOM, _ -> response);

        assertFailure(callCustom(client, Duration.ofMillis(50)), ErrorCode.UNAVAILABLE, "within 50 ms");
        assertFailure(callCustom(server, Duration.ofMillis(50)), ErrorCode.UNAVAILABLE, "within 50 ms");
        response.complete(SMALL_MESSAGE);

        assertThat(callCustom(client, LONG_TIMEOUT).get()).isEqualTo(SMALL_MESSAGE);
    }

    @Test
    void failsPendingCallsWhenThePeerStopsAndReconnectsAfterItsRestart() throws Exception {
        var received = new CompletableFuture<BytesValue>();
        server.register(CUSTOM, request -> {
            received.complete(request);
            return new CompletableFuture<>();
        });
        CompletableFuture<BytesValue> pending = callCustom(client, LONG_TIMEOUT);
        received.get();

        server.close();
        assertFailure(pending, ErrorCode.UNAVAILABLE, server.getAddress());
        assertFailure(callCustom(client, LONG_TIMEOUT), ErrorCode.UNAVAILABLE, "refused");
        startTransport(getPort(server), "secret", Optional.empty())
                .register(CUSTOM, CompletableFuture::completedFuture);

        assertThat(callCustom(client, LONG_TIMEOUT).get()).isEqualTo(SMALL_MESSAGE);
    }

    @Test
    void refusesAMessageOverTheLimitInEitherDirection() {
        BytesValue oversized = BytesValue.of(ByteString.copyFrom(
                Collections.nCopies(257, createMessage(1 << 20).getValue())));
        server.register(CUSTOM, _ -> CompletableFuture.completedFuture(oversized));

        assertFailure(client.call(server.getAddress(), ECHO, oversized, LONG_TIMEOUT), ErrorCode.TOO_LARGE, "limit");
        assertFailure(callCustom(client, LONG_TIMEOUT), ErrorCode.TOO_LARGE, "limit");
    }

    @Test
    void failsCallsToAMalformedAddressAndAfterClose() {
        assertFailure(callEcho(client, "127.0.0.1"), ErrorCode.UNAVAILABLE, "host:port");

        client.close();

        assertFailure(callEcho(client, server.getAddress()), ErrorCode.UNAVAILABLE, "closed");
    }

    @Test
    void namesThePortThatIsInUse() {
        assertThatThrownBy(() -> startTransport(getPort(server), "secret", Optional.empty()))
                .hasMessageContaining("Cannot listen on " + server.getAddress());
    }

    @Test
    void countsBytesByTrafficClass() throws Exception {
        var registry = new SimpleMeterRegistry();
        server.bindTo(registry);

        callEcho(client, server.getAddress()).get();

        assertThat(getCount(registry, "tuvalu.transport.received", "stream"))
                .isEqualTo(new Frame(0, ECHO.name(), SMALL_MESSAGE).getSizeBytes());
        assertThat(getCount(registry, "tuvalu.transport.sent", "stream"))
                .isEqualTo(Frame.createResponse(0, SMALL_MESSAGE).getSizeBytes());
        assertThat(getCount(registry, "tuvalu.transport.sent", "bulk")).isZero();
    }

    private static long getCount(SimpleMeterRegistry registry, String name, String trafficClass) {
        return (long)
                registry.get(name).tag("class", trafficClass).functionCounter().count();
    }

    private CompletableFuture<BytesValue> callCustom(NettyTransport caller, Duration timeout) {
        return caller.call(server.getAddress(), CUSTOM, SMALL_MESSAGE, timeout);
    }
}
