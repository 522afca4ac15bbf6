package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.core.runtime.PauseDetector;
import dev.tuvalu.core.service.IngestService;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the connections of an ingest node that were open, or waiting to be accepted, during a long pause of an I/O thread.
 * Their buffers can hold writes that the caller has long since repeated on another node. A peer's kernel can hold such writes
 * too, so the connections of an unreachable peer are closed. Thread-safe.
 */
public final class StaleConnections {
    private static final int KEEPALIVE_PROBE_COUNT = 4;

    private final List<PauseDetector> detectors = new CopyOnWriteArrayList<>();
    private volatile @Nullable IngestService ingest;

    /** No connection is stale unless this is called. */
    public void detectPauses(EventLoopGroup ioThreads, IngestService ingest) {
        this.ingest = ingest;
        for (EventExecutor loop : ioThreads) {
            var detector = new PauseDetector(System::nanoTime, System::currentTimeMillis, ingest::getMaxPause);
            detectors.add(detector);
            var _ = loop.scheduleWithFixedDelay(
                    detector::recordTick, 0, PauseDetector.TICK_INTERVAL.toNanos(), NANOSECONDS);
        }
    }

    /**
     * Makes the kernel drop the connection once its peer has been unreachable for ten times {@link IngestService#getMaxPause},
     * which is at most half of a retry horizon of 20 s or more. A later retransmission of a request then gets a reset.
     */
    void configureKeepAlive(Channel channel) {
        IngestService service = ingest;
        if (service == null) {
            return;
        }
        int intervalSeconds =
                (int) Math.max(1, service.getMaxPause().multipliedBy(2).toSeconds());
        ChannelConfig config = channel.config();
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (config instanceof EpollSocketChannelConfig epoll) {
            // The kernel sends no probe while it has unacknowledged data, and then only the user timeout applies.
            epoll.setTcpKeepIdle(intervalSeconds)
                    .setTcpKeepIntvl(intervalSeconds)
                    .setTcpKeepCnt(KEEPALIVE_PROBE_COUNT)
                    .setTcpUserTimeout((KEEPALIVE_PROBE_COUNT + 1) * intervalSeconds * 1000);
        } else {
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), intervalSeconds);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), intervalSeconds);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEPALIVE_PROBE_COUNT);
        }
    }

    boolean isStale(long acceptedNanos) {
        for (PauseDetector detector : detectors) {
            if (detector.hasPausedSince(acceptedNanos)) {
                return true;
            }
        }
        return false;
    }
}
