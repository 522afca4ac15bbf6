package dev.tuvalu.node.recovery;

import com.google.common.collect.Maps;
import com.typesafe.config.Config;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.controller.Controller;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.node.RecoveryPeers;
import dev.tuvalu.storage.StorageClient;
import dev.tuvalu.storage.bookkeeper.StorageVersions;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reports what a cluster has lost and, if the operator accepts that, restores its service: first the coordinators'
 * quorum, then the storage nodes that refuse the coordinators' data, then the logs and checkpoints.
 *
 * <p>A repair locks every log first and unlocks them last, so an interrupted one leaves no log that is inconsistent and
 * writable. The next run finds the locks, or the coordinators' record of the accepted loss, and replaces everything.
 */
public final class ClusterRecovery {
    /** Longer than an election with abstaining coordinators, which needs no operator. */
    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** ZooKeeper's epochs have 31 bits, which hold the seconds of 68 years. */
    private static final Instant EPOCH_ORIGIN = Instant.parse("2020-01-01T00:00:00Z");

    /** Leaves room for elections after a repair whose clock was far ahead. */
    private static final long MAX_CLOCK_EPOCH = 2_000_000_000;

    /** Starts the storage nodes that have exited, where no service manager does. */
    public interface StorageStarter {
        void startStorageNodes() throws Exception;
    }

    private final Config config;
    private final boolean acceptsLoss;
    private final StorageStarter storageStarter;
    private final Consumer<String> output;

    public ClusterRecovery(Config config, boolean acceptsLoss, StorageStarter storageStarter, Consumer<String> output) {
        this.config = config;
        this.acceptsLoss = acceptsLoss;
        this.storageStarter = storageStarter;
        this.output = output;
    }

    /** Returns whether damage remains, which it does only when the loss is not accepted. */
    public boolean recoverCluster() throws Exception {
        try (var peers = new RecoveryPeers(config)) {
            boolean lacksQuorum = !waitUntil(QUORUM_TIMEOUT, () -> hasQuorum(peers));
            if (lacksQuorum && !restoreQuorum(peers)) {
                describeConsequences(Stream.of(Loss.values()));
                return true;
            }
            NodeContext node = peers.joinCluster();
            try (StorageClient client = StorageClient.connect(config)) {
                client.checkClusterVersion();
                return recoverStorage(
                        new RecoveryContext(node, client.getStorage(), client.createSalvage()), peers, lacksQuorum);
            }
        }
    }

    private static boolean hasQuorum(RecoveryPeers peers) {
        return peers.inspectCoordinators(false).containsValue(Optional.of(""));
    }

    private boolean restoreQuorum(RecoveryPeers peers) throws Exception {
        Map<String, Optional<String>> disks = peers.inspectCoordinators(false);
        disks.forEach((address, disk) ->
                output.accept("Coordinator %s %s.".formatted(address, disk.orElse("does not respond"))));
        if (disks.values().stream().filter(Optional::isPresent).count() <= disks.size() / 2) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "Most coordinators must run; start those without a disk on an empty directory");
        }
        output.accept("POSSIBLY LOST: the changes of the metadata that none of these disks has.");
        if (!acceptsLoss) {
            return false;
        }
        Maps.filterValues(disks, Optional::isEmpty).keySet().forEach(peers::markAbsent);
        // The new quorum outranks the missing disks from its first write on.
        var _ = peers.raiseEpoch(computeClockEpoch());
        var _ = peers.inspectCoordinators(true);
        if (!waitUntil(START_TIMEOUT, () -> hasQuorum(peers))) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "The coordinators have formed no quorum; at least one needs data, and they must reach each other");
        }
        return true;
    }

    /**
     * The epochs of the missing disks are unknown, but a cluster has fewer elections than seconds. An epoch that is derived
     * from the clock therefore exceeds them, even if an earlier repair has raised them.
     */
    static long computeClockEpoch() {
        return Math.min(Duration.between(EPOCH_ORIGIN, Instant.now()).toSeconds(), MAX_CLOCK_EPOCH);
    }

    /** Makes the coordinators' current data win every election against a disk from before this repair. */
    private static void supersedeMissingDisks(RecoveryPeers peers) throws Exception {
        long minEpoch = computeClockEpoch();
        if (!waitUntil(START_TIMEOUT, () -> peers.raiseEpoch(minEpoch) >= minEpoch)) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "The coordinators have elected no leader with an epoch of at least %d; they must run this release and reach each other"
                            .formatted(minEpoch));
        }
    }

    /** Returns when the controllers no longer trust the stored placement's shared settings. */
    private void supersedePlacement(RecoveryContext context) throws Exception {
        long storedVersion = context.runOnLoop(
                () -> Controller.readStoredVersion(context.storage().metadata()));
        if (!waitUntil(
                START_TIMEOUT,
                () -> config.getStringList("cluster.coordinators").stream()
                        .anyMatch(address -> Controller.reportRollback(
                                        context.node().transport(), address, storedVersion)
                                .join()))) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "No controller has superseded placement version %d; the coordinators must run this release and have a quorum"
                            .formatted(storedVersion));
        }
    }

    private boolean recoverStorage(RecoveryContext context, RecoveryPeers peers, boolean lackedQuorum)
            throws Exception {
        boolean wasInterrupted = hasLockedLog(context);
        if (wasInterrupted) {
            output.accept("An earlier repair was interrupted, and has left the logs locked.");
        }
        var rollbacks = new MetadataRollbacks(context.storage().metadata());
        boolean hasUnrepairedLoss = !lackedQuorum && rollbacks.hasUnrepairedLoss();
        if (hasUnrepairedLoss) {
            output.accept("An earlier repair was interrupted after it had restored the coordinators' quorum.");
        }
        boolean isRolledBack =
                lackedQuorum || hasUnrepairedLoss || !rollbacks.listRollbacks().isEmpty();
        if (!acceptsLoss && isRolledBack) {
            describeRollbacks(rollbacks.listRollbacks());
            describeConsequences(Stream.of(Loss.values()));
            return true;
        }
        if (!acceptsLoss || !(isRolledBack || wasInterrupted)) {
            var inspection = new ClusterRepair(context, false);
            if (inspection.describeDamage().isEmpty() && !wasInterrupted) {
                output.accept("Nothing is lost: every log and checkpoint is readable to its end.");
                return false;
            }
            if (!acceptsLoss) {
                describeDamage(context, inspection, wasInterrupted);
                return true;
            }
        }
        if (!isRolledBack) {
            createAdmission(context).requireNodes(QUORUM_TIMEOUT, "Nothing was changed");
        }
        repairStorage(context.beginRepair(), peers, lackedQuorum, isRolledBack);
        return false;
    }

    private void repairStorage(RecoveryContext context, RecoveryPeers peers, boolean lackedQuorum, boolean isRolledBack)
            throws Exception {
        // Another repair may have begun during the inspection, and is fenced now.
        boolean wasInterrupted = hasLockedLog(context);
        var rollbacks = new MetadataRollbacks(context.storage().metadata());
        if (isRolledBack) {
            // A forced quorum can lack the ledgers of its last second, which no storage node detects.
            rollbacks.recordPossibleRollback();
        }
        List<LogEditor> logs = listLogs(context);
        setLocked(context, logs, true);
        if (isRolledBack && !lackedQuorum) {
            supersedeMissingDisks(peers);
        }
        if (isRolledBack) {
            supersedePlacement(context);
            createAdmission(context).admitNodes(storageStarter, this::describeRollbacks, START_TIMEOUT);
            new StorageVersions(context.storage().metadata()).checkPlacementAndDisks();
        }
        fenceWriters(context, logs);
        // Only a surviving storage disk reveals a rollback, and one ensemble can include every disk.
        if (context.salvage().hasAbsentEnsemble()) {
            rollbacks.recordPossibleRollback();
            if (!isRolledBack) {
                supersedePlacement(context);
            }
        }
        var repair = new ClusterRepair(context, isRolledBack || wasInterrupted);
        describeDamage(context, repair, isRolledBack || wasInterrupted);
        repair.repairDamage(output);
        rollbacks.recordRepair(computeClockEpoch());
        setLocked(context, logs, false);
        output.accept("The logs are repaired. Trainers and replicas now load the shards that were stored again.");
    }

    private static boolean hasLockedLog(RecoveryContext context) throws Exception {
        for (LogEditor log : listLogs(context)) {
            if (context.runOnLoop(log::readMetadata).getLocked()) {
                return true;
            }
        }
        return false;
    }

    private static StorageAdmission createAdmission(RecoveryContext context) {
        return new StorageAdmission(
                context.storage().metadata(), context.storage().ledgers()::getStatus);
    }

    private void describeRollbacks(Map<String, Duration> rollbacks) {
        rollbacks.forEach((bookieId, lostTime) -> output.accept(
                "Storage node %s ran for about %d s after the coordinators' data ends. LOST: the ledgers created in that time."
                        .formatted(bookieId, lostTime.toSeconds())));
    }

    private void describeConsequences(Stream<Loss> losses) {
        losses.distinct().sorted().map(Loss::describeConsequence).forEach(output);
    }

    /** A rollback or an earlier repair can have removed the evidence of any loss, which {@code isIncomplete} expresses. */
    private void describeDamage(RecoveryContext context, ClusterRepair repair, boolean isIncomplete) throws Exception {
        List<Finding> damage = repair.describeDamage();
        damage.forEach(line -> output.accept(line.text()));
        describeConsequences(
                isIncomplete ? Stream.of(Loss.values()) : damage.stream().flatMap(line -> line.losses().stream()));
        List<String> absentBookieIds = context.salvage().listAbsentBookieIds();
        if (!absentBookieIds.isEmpty()) {
            output.accept("These storage disks are not running, and may have what is missing: "
                    + String.join(", ", absentBookieIds));
        }
        if (!repair.listUnresponsiveNodes().isEmpty()) {
            output.accept("These nodes do not respond, and may have what is missing in their memory: "
                    + String.join(", ", repair.listUnresponsiveNodes()));
        }
    }

    private static List<LogEditor> listLogs(RecoveryContext context) {
        return Stream.concat(
                        IntStream.range(0, context.node().schema().partitionCount())
                                .mapToObj(StoredNames::getEventLogName),
                        IntStream.rangeClosed(0, context.node().schema().getDenseShard())
                                .mapToObj(StoredNames::getDeltaLogName))
                .map(context::openLog)
                .toList();
    }

    /** A trainer's copy is read before its log, and must not advance afterwards. */
    private static void fenceWriters(RecoveryContext context, List<LogEditor> logs) throws Exception {
        for (LogEditor log : logs) {
            for (LogLedger ledger : context.runOnLoop(log::readMetadata).getLedgersList()) {
                if (ledger.getState() == LogLedger.State.OPEN) {
                    var _ = context.salvage().findEnd(ledger.getLedgerId());
                }
            }
        }
    }

    private static void setLocked(RecoveryContext context, List<LogEditor> logs, boolean locked) throws Exception {
        for (LogEditor log : logs) {
            context.runOnLoop(() -> log.setLocked(locked));
        }
    }

    static boolean waitUntil(Duration timeout, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
