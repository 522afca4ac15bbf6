package dev.tuvalu.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.net.HostAndPort;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts transports on loopback that serve {@link #ECHO}, and closes them after each test. */
@Timeout(120)
abstract class TransportFixture {
    static final RpcMethod<BytesValue, BytesValue> ECHO = createMethod("Echo", TrafficClass.STREAM);

    /** Longer than a test may run, so that a call which fails has not failed by its timeout. */
    static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

    static final BytesValue SMALL_MESSAGE = createMessage(100);

    @TempDir
    Path directory;

    private final List<NettyTransport> transports = new ArrayList<>();

    static RpcMethod<BytesValue, BytesValue> createMethod(String name, TrafficClass trafficClass) {
        return new RpcMethod<>(name, BytesValue.parser(), BytesValue.parser(), trafficClass);
    }

    static BytesValue createMessage(int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        new SplittableRandom(payloadBytes).nextBytes(payload);
        return BytesValue.of(UnsafeByteOperations.unsafeWrap(payload));
    }

    static int getPort(NettyTransport transport) {
        return HostAndPort.fromString(transport.getAddress()).getPort();
    }

    static CompletableFuture<BytesValue> callEcho(NettyTransport caller, String address) {
        return caller.call(address, ECHO, SMALL_MESSAGE, LONG_TIMEOUT);
    }

    static void assertFailure(CompletableFuture<?> call, ErrorCode expectedCode, String expectedText) {
        assertThat(catchThrowable(call::get))
                .cause()
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        TuvaluException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }

    NettyTransport startTransport() {
        return startTransport(0, "secret", Optional.empty());
    }

    NettyTransport startTransport(int port, String secretName, Optional<TlsSettings> tls) {
        Path secretFile = directory.resolve(secretName);
        SecretFiles.createSecretIfAbsent(secretFile);
        var security = new SecuritySettings(Optional.of(secretFile), Optional.empty(), tls);
        NettyTransport transport = NettyTransport.start("127.0.0.1", port, security, 1);
        transport.register(ECHO, CompletableFuture::completedFuture);
        transports.add(transport);
        return transport;
    }

    /** Starts the transport of a release that supports no cluster version above {@code maxClusterVersion}. */
    NettyTransport startTransportOfRelease(int maxClusterVersion) throws IOException {
        Path secretFile = directory.resolve("secret");
        SecretFiles.createSecretIfAbsent(secretFile);
        var security = new SecuritySettings(Optional.of(secretFile), Optional.empty(), Optional.empty());
        var transport = new NettyTransport("127.0.0.1", "127.0.0.1", 0, security, 1, maxClusterVersion);
        transports.add(transport);
        return transport;
    }

    @AfterEach
    void closeTransports() {
        transports.forEach(NettyTransport::close);
    }
}
