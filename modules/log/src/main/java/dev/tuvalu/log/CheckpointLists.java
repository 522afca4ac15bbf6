package dev.tuvalu.log;

import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Pure functions on a committed checkpoint and the earlier ones that it <em>retains</em>. With the log's entries, the oldest of
 * them reproduces every later version, and the others only shorten that replay.
 */
public final class CheckpointLists {
    /** Half of the limit of a ZooKeeper node. */
    private static final int MAX_METADATA_BYTES = 512 << 10;

    private CheckpointLists() {}

    /** Returns the retained checkpoints and the committed one, oldest first. */
    public static List<CheckpointMetadata> listCheckpoints(CheckpointMetadata committed) {
        return Stream.concat(
                        committed.getRetainedList().stream(),
                        Stream.of(committed.toBuilder().clearRetained().build()))
                .toList();
    }

    /** Returns the version from which the log is needed. */
    public static long getFirstVersion(CheckpointMetadata committed) {
        return (committed.getRetainedCount() == 0 ? committed : committed.getRetained(0)).getOldestVersion();
    }

    /** Returns the size of the ledgers that only retained checkpoints have. */
    public static long countRetainedBytes(CheckpointMetadata committed) {
        List<CheckpointMetadata> checkpoints = listCheckpoints(committed);
        long checkpointBytes =
                checkpoints.stream().mapToLong(CheckpointMetadata::getByteCount).sum();
        long repeatedBytes = countAttachmentBytes(streamLedgers(committed))
                - countAttachmentBytes(streamLedgers(committed).distinct());
        return checkpointBytes - repeatedBytes - committed.getByteCount();
    }

    /** Returns whether the oldest retained checkpoint is needed for no version from {@code version} on. */
    public static boolean isOldestExpired(CheckpointMetadata committed, long version) {
        return (committed.getRetainedCount() > 1 ? committed.getRetained(1) : committed).getNewestVersion() < version;
    }

    /** Removes the retained checkpoints that begin below {@code firstVersion}. */
    static CheckpointMetadata removeBelow(CheckpointMetadata committed, long firstVersion) {
        return committed.toBuilder()
                .clearRetained()
                .addAllRetained(committed.getRetainedList().stream()
                        .filter(retained -> retained.getOldestVersion() >= firstVersion)
                        .toList())
                .build();
    }

    /** Returns {@code next} with the checkpoints that it retains of {@code replaced}, which is omitted if its predecessor reaches {@code recentVersion}. */
    static CheckpointMetadata addRetained(CheckpointMetadata next, CheckpointMetadata replaced, long recentVersion) {
        var retained = new ArrayList<>(listCheckpoints(replaced));
        if (retained.size() > 1 && retained.get(retained.size() - 2).getNewestVersion() >= recentVersion) {
            retained.removeLast();
        }
        CheckpointMetadata.Builder result = next.toBuilder().addAllRetained(retained);
        while (result.getRetainedCount() > 0 && result.build().getSerializedSize() > MAX_METADATA_BYTES) {
            result.removeRetained(result.getRetainedCount() - 1);
        }
        return result.build();
    }

    /** Includes those of the retained checkpoints, which can share attachments. */
    static List<Long> listLedgerIds(CheckpointMetadata committed) {
        return streamLedgers(committed)
                .map(CheckpointLedger::getLedgerId)
                .distinct()
                .toList();
    }

    private static Stream<CheckpointLedger> streamLedgers(CheckpointMetadata committed) {
        return listCheckpoints(committed).stream().flatMap(checkpoint -> checkpoint.getLedgersList().stream());
    }

    private static long countAttachmentBytes(Stream<CheckpointLedger> ledgers) {
        return ledgers.mapToLong(CheckpointLedger::getAttachmentByteCount).sum();
    }
}
