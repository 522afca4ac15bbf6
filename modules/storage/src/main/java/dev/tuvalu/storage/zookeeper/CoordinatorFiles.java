package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.disk.DiskRecord;
import dev.tuvalu.storage.disk.DurableFiles;
import dev.tuvalu.storage.disk.MessageFiles;
import dev.tuvalu.storage.disk.TransactionLogRepair;
import dev.tuvalu.storage.proto.CoordinatorStop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks and repairs the files of a ZooKeeper server that is not running. */
final class CoordinatorFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorFiles.class);

    private final Path directory;
    private final Path dataDirectory;

    CoordinatorFiles(Path directory) {
        this.directory = directory;
        dataDirectory = directory.resolve("version-2");
    }

    /** Returns the disk's record, which tells afterwards whether the discarded records might have been acknowledged. */
    Optional<DiskRecord> repairTransactionLog() throws IOException {
        Optional<DiskRecord> stored = DiskRecord.read(directory);
        var repair = new TransactionLogRepair(dataDirectory);
        if (stored.isPresent() && repair.hasDataAfterDamage()) {
            stored = stored.map(DiskRecord::markUnproven);
            stored.orElseThrow().write(directory);
        }
        repair.removeDamage();
        return stored;
    }

    /** Leaves files that ZooKeeper can load, and that hold either one history without a gap or nothing. */
    void prepareHistory(boolean isOnlyCoordinator) throws IOException {
        DurableSnapshotLog.deleteIncompleteSnapshot(dataDirectory);
        if (!Files.exists(getEpochFile())) {
            return;
        }
        Optional<String> damage = StoredHistory.findDamage(directory);
        if (damage.isEmpty()) {
            completeEpochChange();
        } else if (hasData()) {
            discardData(damage.get(), isOnlyCoordinator);
        }
    }

    /** Returns the last clean stop, unless the history has changed since. Requires {@link #prepareHistory}. */
    Optional<CoordinatorStop> readCleanStop() throws IOException {
        Optional<CoordinatorStop> stop = MessageFiles.readMessage(getStopFile(), CoordinatorStop.parser());
        return stop.isPresent() && hasData() && stop.get().getLastZxid() == StoredHistory.readLastZxid(directory)
                ? stop
                : Optional.empty();
    }

    /** The run has every write that it acknowledged, and can acknowledge no further one. */
    void writeCleanStop(long runId, List<String> witnesses) throws IOException {
        // ZooKeeper does not sync the renames of its epoch files.
        DurableFiles.syncPath(dataDirectory);
        MessageFiles.writeMessage(
                getStopFile(),
                CoordinatorStop.newBuilder()
                        .setRunId(runId)
                        .setLastZxid(StoredHistory.readLastZxid(directory))
                        .addAllWitnesses(witnesses)
                        .build());
    }

    /** A server's epoch is 0 until it has been part of a quorum. */
    boolean hasData() throws IOException {
        return readEpoch() > 0;
    }

    /**
     * A follower stores the leader's snapshot or transactions first, and its epoch afterwards. ZooKeeper refuses to start after a
     * kill or a failed write between the two. A transaction of an epoch follows all that this epoch's leader started with.
     */
    private void completeEpochChange() throws IOException {
        long dataEpoch = ZxidUtils.getEpochFromZxid(StoredHistory.readLastZxid(directory));
        if (dataEpoch > readEpoch()) {
            LOGGER.info("Completing an interrupted synchronization: epoch={}, dataEpoch={}", readEpoch(), dataEpoch);
            DurableFiles.replaceFile(getEpochFile(), file -> Files.writeString(file, Long.toString(dataEpoch)));
        }
    }

    /** Moves the files aside, so that this server starts empty and copies the leader's data. */
    private void discardData(String damage, boolean isOnlyCoordinator) throws IOException {
        if (isOnlyCoordinator) {
            throw new IOException("%s is damaged, and no other coordinator has a copy; restore a backup. %s"
                    .formatted(dataDirectory, damage));
        }
        Path target = directory.resolve("damaged-" + System.currentTimeMillis());
        LOGGER.error(
                "{} is damaged, so this coordinator moves it to {} and starts empty. {}",
                dataDirectory,
                target,
                damage);
        DurableFiles.renamePath(dataDirectory, target);
    }

    private long readEpoch() throws IOException {
        if (!Files.exists(getEpochFile())) {
            return 0;
        }
        String text = Files.readString(getEpochFile()).strip();
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new IOException("%s is corrupt: expected a number, got \"%s\"".formatted(getEpochFile(), text), e);
        }
    }

    private Path getStopFile() {
        return directory.resolve("clean-stop");
    }

    private Path getEpochFile() {
        return dataDirectory.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
    }
}
