package dev.tuvalu.storage;

import com.google.common.net.HostAndPort;
import com.typesafe.config.Config;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.bookkeeper.StorageMembership;
import dev.tuvalu.storage.common.PeriodicTask;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.disk.DiskStalls;
import dev.tuvalu.storage.disk.ProcessRestart;
import dev.tuvalu.storage.proto.QuorumWait;
import dev.tuvalu.storage.proto.StopConfirmation;
import dev.tuvalu.storage.zookeeper.QuorumMember;
import dev.tuvalu.storage.zookeeper.ZooKeeperSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ZooKeeper server of a coordinator, in this process. With {@code storage.zookeeper_servers} it runs nothing. A
 * failure after {@link #start} has returned ends the process with a non-zero status.
 *
 * <p>The server needs no JVM flags, and a heap of 128 MiB.
 */
public final class CoordinatorServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorServer.class);
    private static final Duration HEALTH_POLL_INTERVAL = Duration.ofMillis(250);

    /** Longer than the probation after a single stall, which is not worth an election. */
    private static final int POLLS_UNTIL_RESIGNATION = 10;

    private final Optional<QuorumMember> member;

    private record MemberReader(String machine) implements QuorumMember.StorageNodeReader {
        @Override
        public Map<String, Long> readCounters(MetadataStore metadata) throws Exception {
            return new StorageMembership(metadata).readDiskCounters();
        }

        @Override
        public List<String> listRemoteBookieIds(MetadataStore metadata) throws Exception {
            return new StorageMembership(metadata).listBookieIdsOutside(machine);
        }
    }

    private CoordinatorServer(Optional<QuorumMember> member) {
        this.member = member;
    }

    /** Validates the configuration, locks the data directory, and joins the other coordinators in the background. */
    public static CoordinatorServer start(Config config) {
        StorageSettings settings = StorageSettings.fromConfig(config);
        if (!settings.usesBundledZooKeeper()) {
            return new CoordinatorServer(Optional.empty());
        }
        ZooKeeperSecurity.configureProcess(settings);
        try {
            ServerSettings server = ServerSettings.fromConfig(config);
            return new CoordinatorServer(
                    Optional.of(QuorumMember.start(settings, server, new MemberReader(server.machine()))));
        } catch (IOException e) {
            ProcessRestart.restartAfterDiskError(e);
            throw new UncheckedIOException("Cannot start the coordinator: " + e.getMessage(), e);
        }
    }

    /** Returns a future that completes when this server has first led a quorum or caught up with a leader. */
    public CompletableFuture<Void> getReadiness() {
        return member.map(QuorumMember::getReadiness).orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    /** Reports nothing with external ZooKeeper servers. */
    public DiskStalls getDiskStalls() {
        return member.map(QuorumMember::getDiskStalls).orElseGet(DiskStalls::new);
    }

    /**
     * Returns the condition of this server's disk while it waits for a quorum, and otherwise the empty string.
     * With {@code acceptsLoss}, the running coordinators then form a quorum from the newest data among them.
     */
    public String inspectDisk(boolean acceptsLoss) {
        String description = member.map(QuorumMember::describeDisk).orElse("");
        if (acceptsLoss) {
            member.ifPresent(QuorumMember::acceptLoss);
        }
        return description;
    }

    /** Makes this disk, and this server's peers, refuse the releases that do not support {@code version}. A failure is only logged, because the metadata has the version too. */
    public void recordFinalizedVersion(int version) {
        try {
            if (member.isPresent()) {
                member.get().recordFinalizedVersion(version);
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot record cluster version {}: {}", version, e.toString());
        }
    }

    public QuorumWait describeWait() {
        return member.map(QuorumMember::describeWait).orElse(QuorumWait.getDefaultInstance());
    }

    /** Takes a storage node's response to the claim in {@link #describeWait}. */
    public void recordConfirmation(StopConfirmation confirmation) {
        member.ifPresent(server -> server.recordConfirmation(confirmation));
    }

    /** Keeps the quorum of an accepted loss from waiting for the coordinator at {@code address}, which does not respond. */
    public void markAbsent(String address) {
        member.ifPresent(server -> server.markAbsent(HostAndPort.fromString(address)));
    }

    /**
     * Requests an election unless the quorum's epoch is at least {@code minEpoch}, and returns that epoch, or 0 without a
     * quorum. A disk with a lower epoch loses every later election.
     */
    public long raiseEpoch(long minEpoch) {
        return member.map(server -> server.raiseEpoch(minEpoch)).orElse(minEpoch);
    }

    /** Until the result is closed, this server resigns as ZooKeeper's leader whenever {@code isSlow} stays true. */
    public AutoCloseable resignWhileSlow(BooleanSupplier isSlow) {
        var slowPollCount = new AtomicInteger();
        return PeriodicTask.start("leader-resignation", HEALTH_POLL_INTERVAL, () -> {
            if (slowPollCount.updateAndGet(count -> isSlow.getAsBoolean() ? count + 1 : 0) >= POLLS_UNTIL_RESIGNATION) {
                member.ifPresent(QuorumMember::resignLeadership);
            }
        });
    }

    @Override
    public void close() {
        member.ifPresent(QuorumMember::close);
    }
}
