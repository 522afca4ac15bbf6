package dev.tuvalu.storage.zookeeper;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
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
import dev.tuvalu.storage.disk.PageCache;
import dev.tuvalu.storage.disk.ProcessRestart;
import dev.tuvalu.storage.disk.VersionFile;
import dev.tuvalu.storage.proto.CoordinatorStop;
import dev.tuvalu.storage.proto.QuorumWait;
import dev.tuvalu.storage.proto.StopClaim;
import dev.tuvalu.storage.proto.StopConfirmation;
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
import org.apache.zookeeper.server.ExitCode;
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

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    private static final int RETAINED_SNAPSHOT_COUNT = 3;
    private static final int PURGE_INTERVAL_HOURS = 1;

    /** Reads the storage nodes from the metadata. */
    public interface StorageNodeReader {
        /** Returns each one's recorded {@link DiskCounter} by name. */
        Map<String, Long> readCounters(MetadataStore metadata) throws Exception;

        /** Returns the bookie IDs of those on other machines than this coordinator. */
        List<String> listRemoteBookieIds(MetadataStore metadata) throws Exception;
    }

    private final StorageSettings storage;
    private final ServerSettings settings;
    private final StorageNodeReader storageNodes;
    private final Path directory;
    private final FileChannel directoryLock;
    private final CoordinatorFiles files;
    private final DiskRecord record;
    private final QuorumPeerConfig configuration;
    private final VotingGuard guard;
    private final RunRegistry runs;
    private final VersionFile versionFile;
    private final GuardedQuorumPeer peer;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final DiskStalls diskStalls = new DiskStalls();
    private volatile @Nullable PeriodicTask counterTask;
    private volatile @Nullable PeriodicTask stallTask;

    /** The candidates for the witnesses of the next stop, which may happen without a quorum. */
    private volatile List<String> remoteBookieIds;

    private volatile boolean closed;
    /** The epoch of the repair that lets this server join a quorum, until the metadata records it; otherwise 0. */
    private volatile long acceptedLossEpoch;

    private QuorumMember(StorageSettings storage, ServerSettings settings, StorageNodeReader storageNodes)
            throws IOException {
        this.storageNodes = storageNodes;
        this.storage = storage;
        this.settings = settings;
        int serverId = storage.coordinators().indexOf(settings.address());
        if (serverId < 0) {
            throw new ConfigException.BadValue(
                    "cluster.coordinators",
                    "%s lacks this node's node.host:node.port, %s"
                            .formatted(storage.coordinators(), settings.address()));
        }
        directoryLock = ProcessRestart.lockWritableDirectory(settings.dataDirectory(), /* replayBytes= */ 0);
        directory = settings.dataDirectory().resolve("zookeeper");
        DurableFiles.createDirectories(directory);
        PageCache.syncAndEvictFiles(directory);
        versionFile = VersionFile.open(directory);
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
        Optional<CoordinatorStop> stop = files.readCleanStop();
        stop.ifPresent(guard::claimCleanStop);
        remoteBookieIds = stop.map(CleanStopProof::listStorageWitnesses).orElse(List.of());
        runs = new RunRegistry(directory);
        peer = new GuardedQuorumPeer(guard, runs, storage.metadataRoot(), this::handleSynchronization);
        peer.setFinalizedVersion(versionFile.getFinalizedVersion());
    }

    public static QuorumMember start(StorageSettings storage, ServerSettings settings, StorageNodeReader storageNodes)
            throws IOException {
        QuorumMember member = new QuorumMember(storage, settings, storageNodes);
        ServiceUtils.setSystemExitProcedure(member::handleExit);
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

    public QuorumWait describeWait() {
        String disk = describeDisk();
        if (disk.isEmpty() || !peer.isAlive()) {
            return QuorumWait.getDefaultInstance();
        }
        var wait = QuorumWait.newBuilder().setName(settings.name()).setDisk(disk);
        if (!guard.getState().mayVote()) {
            guard.listMissingPeers(peer.createReport())
                    .forEach(serverId -> wait.addMissingCoordinators(
                            storage.coordinators().get(serverId).toString()));
        }
        guard.getClaimedStop()
                .ifPresent(stop -> wait.setClaim(StopClaim.newBuilder()
                        .setStop(stop)
                        .setRunId(runs.getOwnRunId())
                        .setMachine(settings.machine())));
        return wait.build();
    }

    public void recordConfirmation(StopConfirmation confirmation) {
        if (confirmation.getRunId() == runs.getOwnRunId()) {
            guard.recordConfirmation(confirmation.getBookieId());
        }
    }

    public void recordFinalizedVersion(int version) throws IOException {
        peer.setFinalizedVersion(Math.max(version, versionFile.getFinalizedVersion()));
        versionFile.recordFinalizedVersion(version);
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

    /** Needs no quorum. Later calls wait for the first one, and do nothing. */
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        Optional.ofNullable(counterTask).ifPresent(PeriodicTask::close);
        Optional.ofNullable(stallTask).ifPresent(PeriodicTask::close);
        try (directoryLock) {
            if (peer.isAlive()) {
                stopPeer();
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot record a clean stop in {}", directory, e);
        }
    }

    private void stopPeer() throws IOException {
        List<String> witnesses = CleanStopProof.chooseWitnesses(peer.getPeerActivityMillis(), remoteBookieIds);
        peer.shutdown();
        Uninterruptibles.joinUninterruptibly(peer, STOP_TIMEOUT);
        if (peer.isAlive()) {
            throw new IOException("ZooKeeper has not stopped within %d s".formatted(STOP_TIMEOUT.toSeconds()));
        }
        if (guard.getState().isComplete()) {
            files.writeCleanStop(runs.getOwnRunId(), witnesses);
            LOGGER.info("Stopped cleanly, with the witnesses {}", witnesses);
        }
    }

    /** ZooKeeper has logged the cause. */
    private void handleExit(int status) {
        var error = new IOException("ZooKeeper has stopped with status " + status);
        if (status == ExitCode.TXNLOG_ERROR_TAKING_SNAPSHOT.getValue()) {
            throw ProcessRestart.restartProcess(error);
        }
        ProcessRestart.restartOrHalt(directory, error);
    }

    private void startThread(String name, PeriodicTask.Step body) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                body.run();
            } catch (Exception | Error e) {
                ProcessRestart.restartOrHalt(directory, e);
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
            if (peer.getPeerState() == QuorumPeer.ServerState.LOOKING && guard.isPromotable(peer.createReport())) {
                if (guard.getState() != VotingGuard.State.EMPTY
                        && !guard.getState().hasOwnDisk()
                        && storage.coordinators().size() > 1) {
                    Thread.sleep(REPORT_EXCHANGE_DURATION);
                }
                if (guard.promoteIfPossible(peer.createReport())) {
                    LOGGER.info("This coordinator votes: state={}", guard.getState());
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
                remoteBookieIds = storageNodes.listRemoteBookieIds(metadata);
                var counters = new HashMap<>(storageNodes.readCounters(metadata));
                counters.put(DiskStalls.OWN_NAME, DiskCounter.readPossiblyStaleCounter(metadata, record.node()));
                diskStalls.recordPoll(counters, peer.getZabState() == QuorumPeer.ZabState.BROADCAST);
            });
        }
    }

    private void logMissingQuorum() {
        List<String> missingPeers = describeWait().getMissingCoordinatorsList();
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
            case STOPPED ->
                LOGGER.info(
                        "This coordinator stopped cleanly. It votes once it has caught up with a quorum of the others, or once they and its witnesses {} confirm that it has not run since",
                        guard.getClaimedStop()
                                .orElse(CoordinatorStop.getDefaultInstance())
                                .getWitnessesList());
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
            ProcessRestart.restartOrHalt(directory, e);
        }
        ready.complete(null);
    }
}
