package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.disk.MessageFiles;
import dev.tuvalu.storage.disk.ProcessRestart;
import dev.tuvalu.storage.proto.PeerRuns;
import dev.tuvalu.storage.proto.PeerRuns.Runs;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;

/** The ID of this coordinator's run, and its durable record of the others' runs for {@link CleanStopProof}. Thread-safe. */
final class RunRegistry {
    private final long ownRunId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final Path file;
    private volatile PeerRuns stored;

    RunRegistry(Path directory) throws IOException {
        file = directory.resolve("peer-runs");
        stored = MessageFiles.readMessage(file, PeerRuns.parser()).orElse(PeerRuns.getDefaultInstance());
    }

    long getOwnRunId() {
        return ownRunId;
    }

    /** Returns only what is on the disk, and never waits for it. */
    Runs getRuns(int serverId) {
        return stored.getRunsByServerIdOrDefault(serverId, Runs.getDefaultInstance());
    }

    /** Returns whether the run is new. A delayed message of the previous run does not make that the latest one again. */
    synchronized boolean registerRun(int serverId, long runId) {
        Runs known = getRuns(serverId);
        if (runId == known.getLatestId() || runId == known.getPreviousId()) {
            return false;
        }
        PeerRuns updated = stored.toBuilder()
                .putRunsByServerId(
                        serverId,
                        Runs.newBuilder()
                                .setLatestId(runId)
                                .setPreviousId(known.getLatestId())
                                .build())
                .build();
        try {
            MessageFiles.writeMessage(file, updated);
            stored = updated;
        } catch (IOException e) {
            ProcessRestart.restartOrHalt(file.resolveSibling(""), e);
        }
        return true;
    }
}
