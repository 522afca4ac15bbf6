package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A server that accepts no connection stands for one that is cut off. */
class ParallelSessionConnectorTest {
    @AutoClose
    private final ServerSocket first = openServer();

    @AutoClose
    private final ServerSocket second = openServer();

    @AutoClose
    private final ServerSocket third = openServer();

    private final CompletableFuture<Boolean> isMajorityRefused =
            new CompletableFuture<Boolean>().completeOnTimeout(false, 30, TimeUnit.SECONDS);

    ParallelSessionConnectorTest() throws IOException {}

    @Test
    void reportsThatMostServersRefuseWhileAnotherIsSilent() throws Exception {
        refuseConnections(first, _ -> {});
        refuseConnections(second, _ -> {});

        assertThat(connectUntilDecided()).isTrue();
    }

    @Test
    void repeatedRefusalsOfOneServerAreNoMajority() throws Exception {
        refuseConnections(first, refusalCount -> {
            if (refusalCount == 3) {
                isMajorityRefused.complete(false);
            }
        });

        assertThat(connectUntilDecided()).isFalse();
    }

    private boolean connectUntilDecided() throws InterruptedException {
        List<String> servers = List.of(first, second, third).stream()
                .map(server -> "127.0.0.1:" + server.getLocalPort())
                .toList();
        assertThat(new ParallelSessionConnector(servers, new MetadataIdentity("/tuvalu"), _ -> {})
                        .connectToAny(isMajorityRefused, () -> isMajorityRefused.complete(true)))
                .isEmpty();
        return isMajorityRefused.join();
    }

    private static ServerSocket openServer() throws IOException {
        return new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
    }

    private static void refuseConnections(ServerSocket server, IntConsumer onRefusal) {
        Thread.startVirtualThread(() -> {
            try {
                for (int refusalCount = 1; !server.isClosed(); refusalCount++) {
                    server.accept().close();
                    onRefusal.accept(refusalCount);
                }
            } catch (IOException _) {
                // The test has closed the server.
            }
        });
    }
}
