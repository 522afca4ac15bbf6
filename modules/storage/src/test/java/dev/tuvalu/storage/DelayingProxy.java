package dev.tuvalu.storage;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards the connections of one loopback port to another, and delays what the server sends. */
final class DelayingProxy implements AutoCloseable {
    private static final InetAddress ADDRESS = InetAddress.ofLiteral(TestCluster.HOST);

    private final ServerSocket listener;
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private volatile long delayNanos;

    /** {@code port} may be 0, which selects a free one. */
    DelayingProxy(int port, int serverPort) throws IOException {
        listener = new ServerSocket(port, 50, ADDRESS);
        Thread.startVirtualThread(() -> {
            while (!listener.isClosed()) {
                try {
                    connectClient(listener.accept(), serverPort);
                } catch (IOException _) {
                    // The proxy is closed, or the server is not listening yet.
                }
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    void setDelay(Duration delay) {
        delayNanos = delay.toNanos();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void connectClient(Socket client, int serverPort) throws IOException {
        Socket server;
        try {
            server = new Socket(ADDRESS, serverPort);
        } catch (IOException e) {
            client.close();
            throw e;
        }
        for (Socket socket : new Socket[] {client, server}) {
            socket.setTcpNoDelay(true);
            sockets.add(socket);
        }
        Thread.startVirtualThread(() -> forwardBytes(client, server, /* isDelayed= */ false));
        Thread.startVirtualThread(() -> forwardBytes(server, client, /* isDelayed= */ true));
    }

    private void forwardBytes(Socket source, Socket target, boolean isDelayed) {
        byte[] buffer = new byte[1 << 16];
        try (target;
                ExecutorService writer =
                        Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                byte[] bytes = Arrays.copyOf(buffer, length);
                long dueNanos = System.nanoTime() + (isDelayed ? delayNanos : 0);
                var _ = writer.submit(() -> {
                    Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
                    target.getOutputStream().write(bytes);
                    return true;
                });
            }
        } catch (IOException _) {
            // The other direction has closed the source.
        }
    }
}
