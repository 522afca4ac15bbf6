package dev.tuvalu.storage.zookeeper;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import com.typesafe.config.ConfigException;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.common.PeriodicTask;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.disk.DiskCounter;
import dev.tuvalu.storage.disk.DiskRecord;
import dev.tuvalu.storage.disk.DiskStalls;
import dev.tuvalu.storage.disk.DurableFiles;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.storage.disk.ProcessRestart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link GuardedQuorumPeer} and maintains its {@link DiskRecord}. The server's ID is its index in {@code
 * cluster.coordinators}, and its files are in the subdirectory {@code zookeeper}.
 */
public final class QuorumMember {
    private static final Logger LOGGER = LoggerFactory.getLogger(QuorumMember.class);
    private static final Duration GUARD_INTERVAL = Duration.ofMillis(20);
    private static final int ROUNDS_PER_WARNING = 750;
    /** Long enough for every peer to learn whether its disk is old, and to report that. */
    private static final Duration REPORT_EXCHANGE_DURATION = Duration.ofSeconds(2);

    private static final int RETAINED_SNAPSHOT_COUNT = 3;
    private static final int PURGE_INTERVAL_HOURS = 1;

    public interface CounterReader {
        /** Returns each storage node's recorded {@link DiskCounter} by name. */
        Map<String, Long> readCounters(MetadataStore metadata) throws Exception;
    }

    private final StorageSettings storage;
    private final CounterReader storageCounters;
    private final Path directory;
    private final FileChannel directoryLock;
    private final CoordinatorFiles files;
    private final DiskRecord record;
    private final QuorumPeerConfig configuration;
    private final VotingGuard guard;
    private final GuardedQuorumPeer peer;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final DiskStalls diskStalls = new DiskStalls();
    private volatile @Nullable PeriodicTask counterTask;
    private volatile @Nullable PeriodicTask stallTask;

    private volatile boolean closed;
    /** The epoch of the repair that lets this server join a quorum, until the metadata records it; otherwise 0. */
    private volatile long acceptedLossEpoch;

    private QuorumMember(StorageSettings storage, ServerSettings settings, CounterReader storageCounters)
            throws IOException {
        this.storageCounters = storageCounters;
        this.storage = storage;
        int serverId = storage.coordinators().indexOf(settings.address());
        if (serverId < 0) {
            throw new ConfigException.BadValue(
                    "cluster.coordinators",
                    "%s lacks this node's node.host:node.port, %s"
                            .formatted(storage.coordinators(), settings.address()));
        }
        ProcessRestart.waitForDiskSpace(settings.dataDirectory(), /* replayBytes= */ 0);
        directoryLock = DurableFiles.lockDirectory(settings.dataDirectory());
        directory = settings.dataDirectory().resolve("zookeeper");
        DurableFiles.createDirectories(directory);
        String node = GuardedQuorumPeer.getNodeName(serverId);
        files = new CoordinatorFiles(directory);
        Optional<DiskRecord> stored = files.repairTransactionLog();
        record = stored.orElse(DiskRecord.createInitial(node, ""));
        if (!record.node().equals(node)) {
            throw new IOException("%s belongs to %s, but this node is %s in cluster.coordinators"
                    .formatted(directory, record.node(), node));
        }
        configuration = ZooKeeperConfigurations.createServerConfiguration(storage, settings, serverId, directory);
        files.prepareHistory(/* isOnlyCoordinator= */ storage.coordinators().size() == 1);
        // A disk with a record has been part of a cluster, even if its data is gone.
        boolean createsCluster = settings.createCluster() && stored.isEmpty();
        guard = new VotingGuard(
                storage.coordinators().size(), stored, files.hasData(), createsCluster, Ticker.systemTicker());
        if (storage.coordinators().size() == 1 && !files.hasData() && !createsCluster) {
            throw new IOException(directory
                    + (stored.isEmpty()
                            ? " is empty; set node.create_cluster=true to create a new cluster"
                            : " has lost its data; restore a backup of it"));
        }
        peer = new GuardedQuorumPeer(guard, storage.metadataRoot(), this::handleSynchronization);
    }

    public static QuorumMember start(StorageSettings storage, ServerSettings settings, CounterReader storageCounters)
            throws IOException {
        QuorumMember member = new QuorumMember(storage, settings, storageCounters);
        ServiceUtils.setSystemExitProcedure(status -> ProcessRestart.restartIfDiskIsFull(
                member.directory, new IOException("ZooKeeper has stopped with status " + status)));
        member.startThread("zookeeper-server", member::runPeer);
        member.startThread("voting-guard", member::superviseGuard);
        return member;
    }

    public CompletableFuture<Void> getReadiness() {
        return ready.copy();
    }

    public DiskStalls getDiskStalls() {
        return diskStalls;
    }

    /** See {@link GuardedQuorumPeer#describeDisk}. */
    public String describeDisk() {
        return peer.describeDisk();
    }

    public void resignLeadership() {
        peer.resignLeadership();
    }

    public void acceptLoss() {
        if (!ready.isDone()) {
            acceptedLossEpoch = peer.getMinEpoch();
        }
        guard.acceptLoss();
    }

    /** See {@link VotingGuard#markAbsent}. */
    public void markAbsent(HostAndPort address) {
        guard.markAbsent(storage.coordinators().indexOf(address));
    }

    /** See {@link GuardedQuorumPeer#raiseEpoch}. */
    public long raiseEpoch(long minEpoch) {
        try {
            return peer.raiseEpoch(minEpoch);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the current epoch in " + directory, e);
        }
    }

    public void close() {
        closed = true;
        Optional.ofNullable(counterTask).ifPresent(PeriodicTask::close);
        Optional.ofNullable(stallTask).ifPresent(PeriodicTask::close);

        if (peer.isAlive()) {
            peer.shutdown();
        }
        try {
            directoryLock.close();
        } catch (IOException e) {
            LOGGER.warn("Cannot unlock {}", directory, e);
        }
    }

    private void startThread(String name, PeriodicTask.Step body) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                body.run();
            } catch (Exception | Error e) {
                ProcessRestart.restartIfDiskIsFull(directory, e);
            }
        });
    }

    private void runPeer() throws Exception {
        new DatadirCleanupManager(directory.toFile(), directory.toFile(), RETAINED_SNAPSHOT_COUNT, PURGE_INTERVAL_HOURS)
                .start();
        new QuorumPeerMain() {
            @Override
            protected QuorumPeer getQuorumPeer() {
                return peer;
            }
        }.runFromConfig(configuration);
        if (!closed) {
            throw new IOException("The ZooKeeper server has stopped");
        }
    }

    private void superviseGuard() throws Exception {
        logAbstention();
        for (int round = 1; !ready.isDone() && !closed; round++) {
            Thread.sleep(GUARD_INTERVAL);
            if (!peer.isAlive()) {
                continue;
            }
            if (guard.hasForeignDisk(peer.createReport())) {
                // The others need this report before they vote.
                Thread.sleep(REPORT_EXCHANGE_DURATION);
                throw new IOException(directory + " belongs to another cluster than the disks of most coordinators."
                        + " Start this coordinator with its own disk, or on an empty directory");
            }
            if (round % ROUNDS_PER_WARNING == 0 && !guard.getState().mayVote()) {
                logMissingQuorum();
            }
            if (guard.isPromotable(peer.createReport())) {
                if (guard.getState() != VotingGuard.State.EMPTY
                        && guard.getState() != VotingGuard.State.RESTARTED
                        && storage.coordinators().size() > 1) {
                    Thread.sleep(REPORT_EXCHANGE_DURATION);
                }
                if (guard.promoteIfPossible(peer.createReport())) {
                    peer.restartElection();
                }
            }
        }
        if (!closed) {
            var metadata = new ZooKeeperMetadataStore(FailoverZooKeeper.open(storage), storage.metadataRoot());
            DiskCounter counter = new DiskCounter(directory, record, metadata);
            counterTask = PeriodicTask.start("disk-counter", DiskCounter.INTERVAL, () -> {
                // The command that accepted the loss may have ended before it has locked the logs.
                if (acceptedLossEpoch > 0) {
                    new MetadataRollbacks(metadata).recordAcceptedLoss(acceptedLossEpoch);
                    acceptedLossEpoch = 0;
                }
                counter.increment();
            });
            stallTask = PeriodicTask.start("disk-stalls", DiskStalls.POLL_INTERVAL, () -> {
                var counters = new HashMap<>(storageCounters.readCounters(metadata));
                counters.put(DiskStalls.OWN_NAME, DiskCounter.readPossiblyStaleCounter(metadata, record.node()));
                diskStalls.recordPoll(counters, peer.getZabState() == QuorumPeer.ZabState.BROADCAST);
            });
        }
    }

    private void logMissingQuorum() {
        List<String> missingPeers = guard.listMissingPeers(peer.createReport()).stream()
                .map(serverId -> storage.coordinators().get(serverId).toString())
                .toList();
        LOGGER.warn(
                "No quorum yet, and this coordinator {}.{} Start every coordinator with its newest disk; if"
                        + " those disks are gone, run \"tuvalu recover\"",
                describeDisk(),
                missingPeers.isEmpty()
                        ? ""
                        : " It waits for " + missingPeers + ", each of which is absent or has another cluster's disk.");
    }

    private void logAbstention() {
        switch (guard.getState()) {
            case EMPTY ->
                LOGGER.info(
                        "{} is empty. This coordinator votes once it has caught up with a quorum of the others, or"
                                + " when node.create_cluster=true and all coordinators are running and empty",
                        directory);
            case UNPROVEN ->
                LOGGER.warn(
                        "{} is a copy or has a torn log, and may be old. This coordinator votes once it has caught up"
                                + " with a quorum of the others, or when all coordinators are running",
                        directory);
            case RESTARTED ->
                LOGGER.info(
                        "This coordinator votes once it has caught up with a quorum of the others, or has compared its data with that of all others");
            default -> {}
        }
    }

    /** The record is written before this server acknowledges any proposal, so a power loss leaves it a voter. */
    private void handleSynchronization() {
        LOGGER.info("Joined the coordinators' quorum as {}", peer.getServerState());
        if (ready.isDone()) {
            return;
        }
        try {
            record.withProgress(Math.max(record.counter(), peer.getRecordedCounter(peer.getMyId())), false)
                    .write(directory);
        } catch (IOException e) {
            ProcessRestart.restartIfDiskIsFull(directory, e);
        }
        ready.complete(null);
    }
}
