package dev.tuvalu.storage.disk;

import dev.tuvalu.storage.proto.ClaimedStops;
import dev.tuvalu.storage.proto.StopClaim;
import dev.tuvalu.storage.proto.StopConfirmation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A storage node's part in a coordinator's {@code CleanStopProof}: it confirms at most one successor of each stopped run. It needs
 * only the node's disk, so it works before the coordinators have a quorum. Thread-safe.
 */
public final class StopWitness {
    private final Path directory;
    private final String machine;

    /** {@code directory} has the node's {@link DiskRecord}. */
    public StopWitness(Path directory, String machine) {
        this.directory = directory;
        this.machine = machine;
    }

    /** Returns empty if another run has claimed the stop, or if this disk cannot rule that out. */
    public synchronized Optional<StopConfirmation> confirmClaim(StopClaim claim) throws IOException {
        Optional<String> bookieId = DiskRecord.read(directory)
                .filter(record -> !record.copied())
                .map(DiskRecord::node)
                .filter(claim.getStop().getWitnessesList()::contains);
        if (bookieId.isEmpty() || claim.getMachine().equals(machine) || !registerSuccessor(claim)) {
            return Optional.empty();
        }
        return Optional.of(StopConfirmation.newBuilder()
                .setRunId(claim.getRunId())
                .setBookieId(bookieId.get())
                .build());
    }

    private boolean registerSuccessor(StopClaim claim) throws IOException {
        Path file = directory.resolve("claimed-stops");
        ClaimedStops stored = Files.exists(file)
                ? MessageFiles.readMessage(file, ClaimedStops.parser())
                        .orElseThrow(() ->
                                new IOException(file + " is corrupt. Delete it once the coordinators have a quorum"))
                : ClaimedStops.getDefaultInstance();
        long stoppedRunId = claim.getStop().getRunId();
        if (stored.containsSuccessorIds(stoppedRunId)) {
            return stored.getSuccessorIdsOrThrow(stoppedRunId) == claim.getRunId();
        }
        MessageFiles.writeMessage(
                file,
                stored.toBuilder()
                        .putSuccessorIds(stoppedRunId, claim.getRunId())
                        .build());
        return true;
    }
}
