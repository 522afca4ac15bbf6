package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.StorageFindings;
import dev.tuvalu.storage.common.PeriodicTask;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.storage.proto.StorageMember;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.client.BookieInfoReader.BookieInfo;
import org.apache.bookkeeper.meta.ZkLedgerUnderreplicationManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.GetBookieInfoRequest.Flags;
import org.apache.bookkeeper.util.BookKeeperConstants;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** Polls the storage nodes' membership, free space and pending repairs, for a node's status and meters. Thread-safe. */
public final class StorageMonitor implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final long DISK_FLAGS = Flags.FREE_DISK_SPACE_VALUE | Flags.TOTAL_DISK_CAPACITY_VALUE;

    /** Writes of 1 GiB/s take at most an eighth of a node's spare space between two requests for its free space. */
    private static final long SPARE_BYTES_PER_UPDATE = 2L << 30;

    private static final long MAX_UPDATES_PER_DISK_REQUEST = 8;

    /** BookKeeper's default {@code diskUsageThreshold} leaves this fraction of an external bookie's disk. */
    private static final double EXTERNAL_MIN_FREE_FRACTION = 0.05;

    /** BookKeeper marks an under-replicated ledger by a znode below this many directories; the last is its own. */
    private static final int MARK_DIRECTORY_DEPTH = 4;

    private static final int MAX_OPENED_MARK_DIRECTORIES = 16;

    /** {@code registered} was taken before {@code members} were read, so no audit in them is that of an earlier process. */
    private record Metadata(
            Set<BookieId> registered,
            List<StorageMember> members,
            long markCount,
            long repairEpoch,
            long readAtNanos) {}

    private final CompletableFuture<BookKeeperConnection> connection;
    private final ZooKeeper zooKeeper;
    private final String markRoot;
    private final StorageMembership membership;
    private final MetadataRollbacks rollbacks;
    private final boolean usesBundledBookies;
    private final Map<BookieId, BookieInfo> disks = new ConcurrentHashMap<>();
    private final Set<BookieId> pendingDiskRequests = ConcurrentHashMap.newKeySet();
    private final List<PeriodicTask> tasks;
    private long updateCount;
    private volatile @Nullable Metadata metadata;
    private volatile @Nullable StorageStatus status;
    private volatile @Nullable MultiGauge freeSpaceGauges;

    public StorageMonitor(
            CompletableFuture<BookKeeperConnection> connection,
            ZooKeeper zooKeeper,
            StorageSettings settings,
            StorageMembership membership,
            MetadataRollbacks rollbacks) {
        this.connection = connection;
        this.zooKeeper = zooKeeper;
        this.markRoot = ZkLedgerUnderreplicationManager.getBasePath(settings.ledgerRoot())
                + BookKeeperConstants.DEFAULT_ZK_LEDGERS_ROOT_PATH;
        this.membership = membership;
        this.rollbacks = rollbacks;
        this.usesBundledBookies = settings.usesBundledZooKeeper();
        // Open ledgers keep filling the disks while ZooKeeper is down, so the two polls are independent.
        this.tasks = List.of(
                PeriodicTask.start("storage-metadata-monitor", POLL_INTERVAL, this::readMetadata),
                PeriodicTask.start("storage-node-monitor", POLL_INTERVAL.dividedBy(2), this::updateNodes));
    }

    public StorageStatus getStatus() {
        Metadata latest = metadata;
        StorageStatus latestStatus = status;
        return latest == null || latestStatus == null
                ? StorageStatus.getDefaultInstance()
                : latestStatus.toBuilder()
                        .setAgeMs(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - latest.readAtNanos()))
                        .build();
    }

    public void registerMeters(MeterRegistry registry) {
        for (String state : List.of("writable", "read_only", "missing")) {
            createGauge(
                            "tuvalu.storage.nodes",
                            status -> countNodes(status, node -> node.getState().equals(state)))
                    .description("Storage nodes that are registered, or expected but missing")
                    .tag("state", state)
                    .register(registry);
        }
        createGauge("tuvalu.storage.writable.machines", status -> new StorageFindings(status).countWritableMachines())
                .description("Machines with a writable storage node")
                .register(registry);
        createGauge(
                        "tuvalu.storage.insufficient",
                        status -> new StorageFindings(status).describeShortage().isPresent() ? 1 : 0)
                .description("1 while the writable storage nodes span too few machines or zones for a new ledger")
                .register(registry);
        createGauge("tuvalu.storage.slow.nodes", status -> countNodes(status, StorageStatus.Node::getSlow))
                .description("Registered storage nodes that new ledgers avoid")
                .register(registry);
        createGauge("tuvalu.storage.under.replicated.ledgers", StorageStatus::getUnderReplicatedLedgerCount)
                .description("Ledgers that wait for a new copy")
                .register(registry);
        freeSpaceGauges = MultiGauge.builder("tuvalu.storage.free")
                .description("Free space of a storage node's file system above its storage.min_free_space")
                .baseUnit("bytes")
                .register(registry);
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
    }

    private Gauge.Builder<?> createGauge(String name, ToLongFunction<StorageStatus> getValue) {
        return Gauge.builder(name, () -> status == null ? Double.NaN : (double) getValue.applyAsLong(getStatus()));
    }

    private static long countNodes(StorageStatus status, Predicate<StorageStatus.Node> isCounted) {
        return status.getNodesList().stream().filter(isCounted).count();
    }

    private void readMetadata() throws Exception {
        MachineAwarePlacement placement = connection.get().placement();
        Set<BookieId> registered = placement.getRegisteredBookies();
        long readAtNanos = System.nanoTime();
        List<StorageMember> members = membership.listMembers();
        placement.setZones(StorageZones.fromMembers(members));
        boolean needsMarks = !usesBundledBookies && members.isEmpty();
        metadata = new Metadata(
                registered,
                members,
                needsMarks ? countMarks(markRoot, MARK_DIRECTORY_DEPTH) : 0,
                rollbacks.readRepairEpoch(),
                readAtNanos);
    }

    private void updateNodes() {
        Metadata latest = metadata;
        if (latest == null) {
            return;
        }
        updateCount++;
        BookKeeperConnection bookKeeper = connection.resultNow();
        Set<BookieId> registered = bookKeeper.placement().getRegisteredBookies();
        List<StorageStatus.Node> latestNodes = describeNodes(bookKeeper, registered, latest.members());
        status = describeReplication(latest, registered)
                .addAllNodes(latestNodes)
                .setRepairEpoch(latest.repairEpoch())
                .build();
        if (freeSpaceGauges != null) {
            freeSpaceGauges.register(
                    latestNodes.stream()
                            .filter(StorageStatus.Node::hasFreeBytes)
                            .<MultiGauge.Row<?>>map(node -> MultiGauge.Row.of(
                                    Tags.of("storage_node", node.getName()),
                                    node.getFreeBytes() - node.getMinFreeBytes()))
                            .toList(),
                    /* overwrite= */ true);
        }
    }

    /** The nodes' audits overlap, so the largest count is a lower bound. External bookies have BookKeeper's marks instead. */
    private StorageStatus.Builder describeReplication(Metadata latest, Set<BookieId> registered) {
        long ledgerCount = latest.markCount();
        long unavailableCount = 0;
        List<String> unauditedNames = new ArrayList<>();
        Set<String> exposedZones = new TreeSet<>();
        for (StorageMember member : latest.members()) {
            BookieId bookie = BookieId.parse(member.getBookieId());
            if (!registered.contains(bookie)) {
                continue;
            }
            ledgerCount = Math.max(ledgerCount, member.getUnderReplicatedLedgerCount());
            exposedZones.addAll(member.getExposedZonesList());
            if (!member.hasUnderReplicatedLedgerCount() || !latest.registered().contains(bookie)) {
                unauditedNames.add(member.getName());
            } else {
                unavailableCount = Math.max(unavailableCount, member.getUnavailableLedgerCount());
            }
        }
        var replication = StorageStatus.newBuilder()
                .setUnderReplicatedLedgerCount(ledgerCount)
                .setUnavailableLedgerCount(unavailableCount)
                .addAllExposedZones(exposedZones);
        Set<BookieId> incompatible =
                Sets.filter(registered, connection.resultNow().placement()::isIncompatible);
        if (usesBundledBookies && !incompatible.isEmpty()) {
            replication.setReplicationError(
                    "Storage nodes of another release are refused; restart them with this release: " + incompatible);
        } else if (!unauditedNames.isEmpty()) {
            replication.setReplicationError(
                    "Storage nodes that have yet to check their copies: " + String.join(", ", unauditedNames));
        }
        return replication;
    }

    private List<StorageStatus.Node> describeNodes(
            BookKeeperConnection bookKeeper, Set<BookieId> registered, List<StorageMember> members) {
        Map<BookieId, StorageMember> expected =
                Maps.uniqueIndex(members, member -> BookieId.parse(member.getBookieId()));
        Set<BookieId> writable = bookKeeper.placement().getWritableBookies();
        disks.keySet().retainAll(registered);
        List<StorageStatus.Node> described = new ArrayList<>();
        for (BookieId bookie : Sets.union(registered, expected.keySet())) {
            var node = StorageStatus.Node.newBuilder()
                    .setName(bookie.getId())
                    .setMachine(bookKeeper.placement().getMachine(bookie))
                    .setState("missing");
            if (registered.contains(bookie)) {
                node.setState(writable.contains(bookie) ? "writable" : "read_only")
                        .setSlow(bookKeeper.placement().getSuspectedBookies().contains(bookie));
            }
            BookieInfo disk = disks.get(bookie);
            if (disk != null) {
                long minFreeBytes = (long) (EXTERNAL_MIN_FREE_FRACTION * disk.getTotalDiskSpace());
                boolean hasLowerLimit = writable.contains(bookie) && disk.getFreeDiskSpace() < minFreeBytes;
                node.setFreeBytes(disk.getFreeDiskSpace()).setMinFreeBytes(hasLowerLimit ? 0 : minFreeBytes);
            }
            StorageMember member = expected.get(bookie);
            if (member != null) {
                node.setName(member.getName())
                        .setAddress(member.getAddress())
                        .setZone(member.getZone())
                        .setRelease(member.getRelease())
                        .setMonitoringUrl(member.getMonitoringUrl())
                        .setFinalizedVersion(member.getFinalizedVersion())
                        .setMinFreeBytes(member.getMinFreeBytes());
            }
            if (registered.contains(bookie)) {
                requestDiskSpace(bookKeeper, bookie, node.getFreeBytes() - node.getMinFreeBytes());
            }
            described.add(node.build());
        }
        described.sort(Comparator.comparing(StorageStatus.Node::getName));
        return described;
    }

    /** The response serves the next poll, so that a slow bookie does not delay this one. */
    private void requestDiskSpace(BookKeeperConnection bookKeeper, BookieId bookie, long spareBytes) {
        long updatesPerRequest = Math.clamp(spareBytes / SPARE_BYTES_PER_UPDATE, 1, MAX_UPDATES_PER_DISK_REQUEST);
        if (updateCount % updatesPerRequest == 0 && pendingDiskRequests.add(bookie)) {
            bookKeeper
                    .client()
                    .getClientCtx()
                    .getBookieClient()
                    .getBookieInfo(
                            bookie,
                            DISK_FLAGS,
                            (code, disk, _) -> {
                                if (code == Code.OK) {
                                    disks.put(bookie, disk);
                                }
                                pendingDiskRequests.remove(bookie);
                            },
                            null);
        }
    }

    /**
     * BookKeeper's iterator makes two reads per mark. This opens the marks' own directories only while there are few,
     * which keeps an empty directory that a crash has left from counting for ever.
     */
    private long countMarks(String path, int depth) throws InterruptedException, KeeperException {
        List<String> children;
        try {
            children = zooKeeper.getChildren(path, false);
        } catch (KeeperException.NoNodeException _) {
            return 0;
        }
        if (depth == 0 || (depth == 1 && children.size() > MAX_OPENED_MARK_DIRECTORIES)) {
            return children.size();
        }
        long markCount = 0;
        for (String child : children) {
            markCount += countMarks(path + "/" + child, depth - 1);
        }
        return markCount;
    }
}
