package dev.tuvalu.frontend.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.core.runtime.PauseDetector;
import dev.tuvalu.core.security.AnonymousMemory;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.frontend.FakeNode;
import dev.tuvalu.frontend.ServerFixture;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class StaleConnectionTest {
    private static final String BODY = ServerFixture.BATCH.replace('\'', '"');
    private static final String HEAD = ServerFixture.formatPostHead("/v1/events", BODY.length(), "");

    @Test
    void discardsTheInputOfAConnectionFromBeforeAPause(@TempDir Path directory) throws Exception {
        try (var fixture = new ServerFixture(directory, Map.of());
                Socket socket = fixture.openSocket(HEAD + BODY.charAt(0))) {
            await().atMost(ServerFixture.TIMEOUT).until(() -> fixture.getInFlightBytes() > 0);
            // Every interval between two ticks then counts as a pause.
            fixture.node.maxPause = Duration.ZERO;
            int queryCount = fixture.node.maxPauseQueryCount.get();
            await().atMost(ServerFixture.TIMEOUT).until(() -> fixture.node.maxPauseQueryCount.get() > queryCount + 1);
            fixture.node.maxPause = IngestService.MAX_PAUSE;
            await().atMost(ServerFixture.TIMEOUT)
                    .pollInterval(PauseDetector.TICK_INTERVAL)
                    .until(() -> isServed(fixture));
            fixture.node.requests.clear();

            socket.getOutputStream().write(BODY.substring(1).getBytes(UTF_8));

            assertThat(hasResponse(socket)).isFalse();
            assertThat(fixture.node.requests).isEmpty();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void dropsTheConnectionOfAnUnreachablePeerWithinHalfOfTheRetryHorizon() {
        var node = new FakeNode();
        node.maxPause = Duration.ofMillis(1500);
        var connections = new StaleConnections();
        var ioThreads = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try {
            connections.detectPauses(ioThreads, node);
            var channel = new EpollSocketChannel();
            ioThreads.register(channel).syncUninterruptibly();

            var _ = new ConnectionGuard(channel, new AnonymousMemory(), connections, false);

            EpollSocketChannelConfig config = channel.config();
            assertThat(config.isKeepAlive()).isTrue();
            assertThat(config.getTcpKeepIdle() + config.getTcpKeepCnt() * config.getTcpKeepIntvl())
                    .isEqualTo(15);
            assertThat(config.getTcpUserTimeout()).isEqualTo(15_000);
        } finally {
            ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private static boolean isServed(ServerFixture fixture) throws IOException {
        try (Socket socket = fixture.openSocket(HEAD + BODY)) {
            return hasResponse(socket);
        }
    }

    private static boolean hasResponse(Socket socket) throws IOException {
        try {
            return socket.getInputStream().read() >= 0;
        } catch (SocketException _) {
            return false;
        }
    }
}
