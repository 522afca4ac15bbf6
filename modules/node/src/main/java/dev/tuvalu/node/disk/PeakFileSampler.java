package dev.tuvalu.node.disk;

import com.google.common.collect.Comparators;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.storage.common.PeriodicTask;
import dev.tuvalu.table.dormant.DormantDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Passes a trainer's file size and the checkpoints to {@link PeakFileBytes}, on two threads so that no metadata read delays a sample. */
public final class PeakFileSampler implements AutoCloseable {
    private static final int READS_PER_CHECKPOINT = 10;
    private static final Duration MAX_SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final long READ_TIMEOUT_SECONDS = 30;

    private final PeriodicTask fileTask;
    private final PeriodicTask checkpointTask;

    public PeakFileSampler(NodeContext context, Storage storage, DormantDisk disk) {
        var peak = new PeakFileBytes(Path.of(context.config().getString("node.data_directory")));
        Duration readInterval =
                context.config().getDuration("checkpoint.interval").dividedBy(READS_PER_CHECKPOINT);
        fileTask = PeriodicTask.start(
                "peak-file-bytes",
                Comparators.min(readInterval, MAX_SAMPLE_INTERVAL),
                () -> peak.recordSample(disk.getUsedBytes()));
        checkpointTask = PeriodicTask.start(
                "checkpoint-versions",
                readInterval,
                () -> peak.recordCheckpoints(readCheckpointVersions(context, storage)));
    }

    @Override
    public void close() {
        checkpointTask.close();
        fileTask.close();
    }

    private static List<Long> readCheckpointVersions(NodeContext context, Storage storage)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Long> versions = new ArrayList<>();
        for (int shard = 0; shard < context.schema().shardCount(); shard++) {
            var store = new CheckpointStore(StoredNames.getShardCheckpointName(shard), storage, context.controlLoop());
            versions.add(store.readMetadata()
                    .get(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .getOldestVersion());
        }
        return versions;
    }
}
