package dev.tuvalu.storage;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.typesafe.config.Config;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.bookkeeper.StorageMembership;
import dev.tuvalu.storage.common.BlockingCalls;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.disk.DiskCounter;
import dev.tuvalu.storage.proto.StorageMember;
import dev.tuvalu.storage.zookeeper.CoordinatorDisks;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import dev.tuvalu.storage.zookeeper.ZooKeeperMetadataStore;
import dev.tuvalu.storage.zookeeper.ZooKeeperSecurity;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Finds the coordinators and storage nodes that complete no write after the probe has begun, by their {@link DiskCounter}.
 * Each probe has a ZooKeeper session of its own, so a node of any role can run it. Thread-safe.
 */
public final class DiskProbe {
    /** The first increment's write to the disk may precede the probe. */
    private static final int MIN_INCREMENT_COUNT = 2;

    private static final Duration TIMEOUT = DiskCounter.INTERVAL.multipliedBy(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_SESSIONS = 8;

    /**
     * The outcome of one probe.
     *
     * @param stalledCoordinators the addresses of the coordinators that completed no write
     * @param stalledStorageNodes the names of the storage nodes that completed no write
     * @param repairingStorageNodes the names of the other storage nodes whose audit is pending, or has found missing copies
     */
    public record Result(
            Set<String> stalledCoordinators, Set<String> stalledStorageNodes, Set<String> repairingStorageNodes) {}

    private final Config config;
    private final Semaphore sessionPermits = new Semaphore(MAX_SESSIONS);

    public DiskProbe(Config config) {
        this.config = config;
    }

    /** Takes about a second, or {@link #TIMEOUT} if a node is stalled. Fails without a quorum of coordinators. */
    public CompletableFuture<Result> probeDisks() {
        return BlockingCalls.startCall("probe the disks of the coordinators and storage nodes", () -> {
            StorageSettings settings = StorageSettings.fromConfig(config);
            ZooKeeperSecurity.configureProcess(settings);
            sessionPermits.acquire();
            try (var zooKeeper = FailoverZooKeeper.open(settings)) {
                return readResult(settings, new ZooKeeperMetadataStore(zooKeeper, settings.metadataRoot()));
            } finally {
                sessionPermits.release();
            }
        });
    }

    private static Result readResult(StorageSettings settings, MetadataStore metadata) throws Exception {
        var membership = new StorageMembership(metadata);
        Map<String, String> addressesByDisk = CoordinatorDisks.getAddressesByDisk(settings);
        Set<String> disks = new HashSet<>(addressesByDisk.keySet());
        membership.listMembers().forEach(member -> disks.add(member.getBookieId()));
        Set<String> writingDisks = waitForIncrements(metadata, disks);
        var result = new Result(
                Set.copyOf(Maps.filterKeys(addressesByDisk, disk -> !writingDisks.contains(disk))
                        .values()),
                new TreeSet<>(),
                new TreeSet<>());
        for (StorageMember member : membership.listMembers()) {
            if (!writingDisks.contains(member.getBookieId())) {
                result.stalledStorageNodes().add(member.getName());
            } else if (!member.hasUnderReplicatedLedgerCount() || member.getUnderReplicatedLedgerCount() > 0) {
                result.repairingStorageNodes().add(member.getName());
            }
        }
        return result;
    }

    /** Returns those of {@code disks} whose counters advance within {@link #TIMEOUT}. */
    private static Set<String> waitForIncrements(MetadataStore metadata, Set<String> disks) throws Exception {
        // Creating the session was a write, so these values include every increment from before the probe.
        Map<String, Long> startCounters = readCounters(metadata, disks);
        Set<String> pendingDisks = new HashSet<>(disks);
        Set<String> writingDisks = new HashSet<>();
        for (var stopwatch = Stopwatch.createStarted();
                !pendingDisks.isEmpty() && stopwatch.elapsed().compareTo(TIMEOUT) < 0; ) {
            Thread.sleep(POLL_INTERVAL);
            readCounters(metadata, pendingDisks).forEach((disk, counter) -> {
                if (counter - startCounters.getOrDefault(disk, counter) >= MIN_INCREMENT_COUNT) {
                    writingDisks.add(disk);
                }
            });
            pendingDisks.removeAll(writingDisks);
        }
        return writingDisks;
    }

    private static Map<String, Long> readCounters(MetadataStore metadata, Set<String> disks) throws Exception {
        var reads = Maps.toMap(disks, disk -> metadata.read(DiskCounter.getMetadataPath(disk)));
        Map<String, Long> counters = new HashMap<>();
        for (var read : reads.entrySet()) {
            counters.put(read.getKey(), BlockingCalls.await(read.getValue()).version());
        }
        return counters;
    }
}
