package dev.tuvalu.microbenchmarks.overload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;

/** An HTTP proxy on loopback that limits the total rate from the clients to the nodes, as one slow link does. */
final class SlowLink {
    private static final int BUFFER_BYTES = 16 << 10;

    private SlowLink() {}

    /** Starts the proxy and makes it this process's default, which gRPC's channels use too. */
    static Proxy startLink(double bytesPerSecond) throws IOException {
        var listener = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress());
        RateLimiter limiter = RateLimiter.create(bytesPerSecond);
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                try {
                    Socket client = listener.accept();
                    Thread.startVirtualThread(() -> relayConnection(client, limiter));
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
            }
        });
        var address = (InetSocketAddress) listener.getLocalSocketAddress();
        ProxySelector.setDefault(ProxySelector.of(address));
        return new Proxy(Proxy.Type.HTTP, address);
    }

    private static void relayConnection(Socket client, RateLimiter limiter) {
        try (client) {
            var input = new BufferedInputStream(client.getInputStream());
            // The head is "CONNECT HOST:PORT HTTP/1.1", and every node is on loopback.
            int port = HostAndPort.fromString(PlainHttpClient.readHead(input).split(" ", 3)[1])
                    .getPort();
            try (var node = new Socket(Proxy.NO_PROXY)) {
                node.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
                node.setTcpNoDelay(true);
                client.setTcpNoDelay(true);
                client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
                Thread.startVirtualThread(() -> relayResponses(node, client));
                var buffer = new byte[BUFFER_BYTES];
                for (int byteCount = input.read(buffer); byteCount > 0; byteCount = input.read(buffer)) {
                    limiter.acquire(byteCount);
                    node.getOutputStream().write(buffer, 0, byteCount);
                }
            }
        } catch (IOException _) {
            // Both sockets are closed, which the client sees.
        }
    }

    private static void relayResponses(Socket node, Socket client) {
        try (client) {
            node.getInputStream().transferTo(client.getOutputStream());
        } catch (IOException _) {
            // Closing the client's socket ends the other direction.
        }
    }
}
