package dev.tuvalu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.protobuf.BytesValue;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.core.security.TlsSettings;
import dev.tuvalu.testkit.TestCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AuthenticationTest extends TransportFixture {
    @Test
    void refusesAClientWithAnotherSecret() {
        NettyTransport unauthorized = startTransport(0, "other-secret", Optional.empty());

        assertFailure(
                callEcho(unauthorized, startTransport().getAddress()),
                ErrorCode.UNAVAILABLE,
                "different cluster secret");
    }

    @Test
    void closesAConnectionThatSkipsTheHandshake() throws Exception {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), getPort(startTransport()))) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(Handshake.GREETING_BYTES)
                            .putInt(Frame.MAX_LENGTH)
                            .array());

            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        }
    }

    @Test
    void sendsNoRequestToAServerThatReflectsTheClientsProof() throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<BytesValue> call = callEcho(startTransport(), "127.0.0.1:" + listener.getLocalPort());
            try (Socket socket = listener.accept()) {
                socket.getOutputStream().write(socket.getInputStream().readNBytes(Handshake.GREETING_BYTES));
                socket.getOutputStream().write(socket.getInputStream().readNBytes(Handshake.PROOF_BYTES));

                assertThat(socket.getInputStream().readAllBytes()).isEmpty();
            }
            assertFailure(call, ErrorCode.UNAVAILABLE, "different cluster secret");
        }
    }

    @Test
    void closesTheOldestUnfinishedHandshakeAtTheMemoryLimitAndStillAcceptsPeers() throws Exception {
        String address = startTransport().getAddress();
        int port = HostAndPort.fromString(address).getPort();
        try (Closer sockets = Closer.create()) {
            Socket oldest = sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));
            // Below the handshake timeout, which would close the connection too.
            oldest.setSoTimeout(5000);
            for (int index = 0; index < 1100; index++) {
                sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));
            }

            assertThat(oldest.getInputStream().read()).isEqualTo(-1);
            assertThat(callEcho(startTransport(), address)).succeedsWithin(LONG_TIMEOUT);
        }
    }

    @Test
    void reportsAnotherProtocolVersion() throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<BytesValue> call = callEcho(startTransport(), "127.0.0.1:" + listener.getLocalPort());
            try (Socket socket = listener.accept()) {
                socket.getOutputStream()
                        .write(ByteBuffer.allocate(Handshake.GREETING_BYTES)
                                .putInt(Handshake.MAGIC)
                                .putInt(99)
                                .array());

                assertFailure(
                        call, ErrorCode.UNAVAILABLE, "protocol version is 99; expected 6. It runs another release");
            }
        }
    }

    @Test
    void acceptsOnlyTrustedCertificatesWithTls() throws Exception {
        TlsSettings trusted = createTlsSettings("trusted");
        var untrusted = new TlsSettings(
                createTlsSettings("untrusted").keyStore(), trusted.trustStore(), trusted.passwordFile());
        String address = startTransport(0, "secret", Optional.of(trusted)).getAddress();
        BytesValue message = createMessage(3 << 20);

        CompletableFuture<BytesValue> call =
                startTransport(0, "secret", Optional.of(trusted)).call(address, ECHO, message, LONG_TIMEOUT);

        assertThat(call.get().equals(message)).isTrue();
        assertFailure(
                callEcho(startTransport(0, "secret", Optional.of(untrusted)), address), ErrorCode.UNAVAILABLE, address);
        assertFailure(callEcho(startTransport(), address), ErrorCode.UNAVAILABLE, address);
    }

    private TlsSettings createTlsSettings(String name) throws IOException {
        var certificate = TestCertificate.createCertificate(directory, name);
        return new TlsSettings(certificate.keyStore(), certificate.keyStore(), certificate.passwordFile());
    }
}
