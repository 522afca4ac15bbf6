package dev.tuvalu.storage.zookeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.collect.Comparators;
import dev.tuvalu.core.cluster.PeerHealth;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.storage.common.PeriodicTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the read latency of this coordinator's peers, and publishes the outliers in {@link SlowCoordinators}. Clients
 * leave a server that most coordinators report, and it resigns if it leads. A slow disk needs neither, because a write
 * commits on the fastest majority. See journal/slow-storage.md.
 */
final class CoordinatorHealthMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorHealthMonitor.class);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(500);
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(150);
    private static final Duration MIN_EXCESS_DELAY = Duration.ofMillis(50);

    /** Lost packets delay few probes, so a peer's delay is the third highest of this period, not the median. */
    private static final long WINDOW_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int DELAY_RANK = 3;

    private record Sample(long delayNanos, long atNanos) {}

    private final String self;
    private final List<String> peers;
    private final MetadataStore metadata;
    private final Runnable onReportedSlow;
    private final PeerHealth<String> health = new PeerHealth<>(MIN_EXCESS_DELAY);
    private final List<Prober> probers;
    private final List<PeriodicTask> tasks = new ArrayList<>();

    /** {@code onReportedSlow} runs repeatedly while most of {@code servers} report {@code self}. */
    CoordinatorHealthMonitor(String self, List<String> servers, MetadataStore metadata, Runnable onReportedSlow) {
        this.self = self;
        this.peers = servers.stream().filter(server -> !server.equals(self)).toList();
        this.metadata = metadata;
        this.onReportedSlow = onReportedSlow;
        this.probers = peers.stream().map(Prober::new).toList();
        probers.forEach(
                prober -> tasks.add(PeriodicTask.start("coordinator-prober", PROBE_INTERVAL, prober::probePeer)));
        tasks.add(PeriodicTask.start("coordinator-health-monitor", REPORT_INTERVAL, this::publishReport));
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
    }

    private void publishReport() throws Exception {
        long nowNanos = System.nanoTime();
        probers.forEach(prober -> prober.reportDelay(nowNanos));
        Set<String> slowPeers = health.updateSlowPeers(peers, nowNanos);
        VersionedValue stored = await(metadata.read(SlowCoordinators.PATH));
        var reports = SlowCoordinators.decodeReports(stored.value());
        if (reports.isSlow(self, peers.size() + 1)) {
            onReportedSlow.run();
        }
        if (!reports.getReport(self).equals(slowPeers)) {
            await(metadata.compareAndSet(
                    SlowCoordinators.PATH, stored.version(), reports.encodeWithReport(self, slowPeers)));
            LOGGER.info("ZooKeeper servers that respond much more slowly than their peers: {}", slowPeers);
        }
    }

    private final class Prober {
        private final String peer;
        private final Queue<Sample> samples = new ArrayDeque<>();
        private @Nullable DisposableSession session;

        Prober(String peer) {
            this.peer = peer;
        }

        /** An unreachable peer yields no sample: clients and elections already handle it. */
        void probePeer() throws Exception {
            boolean isConnected = session != null;
            if (session == null) {
                session = new DisposableSession(peer);
            }
            try {
                long startNanos = System.nanoTime();
                session.exists("/", false);
                if (isConnected) {
                    addSample(startNanos);
                }
            } catch (KeeperException | InterruptedException e) {
                session.close();
                session = null;
                if (e instanceof KeeperException) {
                    Thread.sleep(RECONNECT_DELAY);
                }
            }
        }

        private synchronized void addSample(long startNanos) {
            long nowNanos = System.nanoTime();
            samples.add(new Sample(nowNanos - startNanos, nowNanos));
            samples.removeIf(sample -> nowNanos - sample.atNanos() > WINDOW_NANOS);
        }

        synchronized void reportDelay(long nowNanos) {
            List<Long> highestNanos = samples.stream()
                    .filter(sample -> nowNanos - sample.atNanos() <= WINDOW_NANOS)
                    .map(Sample::delayNanos)
                    .collect(Comparators.greatest(DELAY_RANK, Comparator.<Long>naturalOrder()));
            if (highestNanos.size() == DELAY_RANK) {
                health.recordDelay(peer, highestNanos.getLast(), nowNanos);
            }
        }
    }
}
