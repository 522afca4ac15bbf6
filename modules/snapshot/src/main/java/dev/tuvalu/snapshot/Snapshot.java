package dev.tuvalu.snapshot;

import static java.util.Objects.requireNonNull;

import com.typesafe.config.Config;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SnapshotOrigin;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.dataset.Progress;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A snapshot whose files all have their recorded checksums. */
public final class Snapshot {

    private final SnapshotFiles files;
    private final ModelLifecycle lifecycle;
    private final DeletionSet deletions;
    private final Optional<SnapshotSources> sources;
    private final Config manifest;
    private final Config modelConfig;
    private final DenseModel denseModel;
    private final List<String> shardFiles;
    private final SnapshotFingerprints fingerprints;

    private Snapshot(SnapshotStore store) throws IOException {
        this.files = new SnapshotFiles(store);
        this.manifest = files.getManifest();
        if (!manifest.hasPath("row_count")) {
            throw new IOException(store + " was written with --deletions-only, and holds no model");
        }
        ModelLifecycle stored = files.readLifecycle();
        this.lifecycle = stored.removeDeletions();
        this.deletions = stored.collectDeletions();
        this.sources = SnapshotSources.readSources(files);
        this.modelConfig = SnapshotFormat.parseModelConfig(
                files.readFile(SnapshotFormat.CONFIG_FILE).toStringUtf8());
        this.denseModel = requireNonNull(RowOperation.parseDelimitedFrom(
                        files.readFile(SnapshotFormat.DENSE_FILE).newInput()))
                .getDenseModel();
        this.fingerprints = new SnapshotFingerprints(files);
        this.shardFiles = IntStream.range(0, modelConfig.getInt("cluster.shards"))
                .mapToObj(SnapshotFormat::getShardFile)
                .toList();
    }

    /** Reads every file once. Throws {@link IOException} if the snapshot is incomplete, damaged or of a newer format. */
    public static Snapshot openSnapshot(SnapshotStore store) throws IOException {
        var snapshot = new Snapshot(store);
        List<String> names = Stream.concat(snapshot.shardFiles.stream(), snapshot.fingerprints.listFiles().stream())
                .toList();
        try (var progress = Progress.createLoggedProgress("Verifying", names.size(), " files", 1)) {
            ShardTasks.runForEachShard(names.size(), ShardTasks.MAX_THREAD_COUNT, index -> {
                snapshot.files.streamFile(names.get(index), _ -> {});
                progress.addCount(1);
            });
        }
        return snapshot;
    }

    public long getRowCount() {
        return manifest.getLong("row_count");
    }

    Instant getCreationTime() {
        return Instant.parse(manifest.getString("created_at"));
    }

    /** Returns whether the snapshot has fingerprints that a cluster of {@code topology} cannot load. */
    public boolean hasUnsupportedFingerprints(Topology topology) {
        return fingerprints.isOmittedBy(topology);
    }

    SnapshotFingerprints getFingerprints() {
        return fingerprints;
    }

    DeletionSet getDeletions() {
        return deletions;
    }

    /** The records of deletions have only their latest and truncated timestamps. */
    ModelLifecycle getLifecycle() {
        return lifecycle;
    }

    public Optional<SnapshotSources> getSources() {
        return sources;
    }

    public Config getModelConfig() {
        return modelConfig;
    }

    public DenseModel getDenseModel() {
        return denseModel;
    }

    /** Returns nothing for format versions 1 and 2, which are no cut. */
    public Optional<SnapshotOrigin> getOrigin() {
        return manifest.hasPath("event_offsets")
                ? Optional.of(SnapshotOrigin.newBuilder()
                        .setClusterId(manifest.getString("cluster_id"))
                        .setIncarnation(manifest.getString("incarnation"))
                        .addAllEventOffsets(manifest.getLongList("event_offsets"))
                        .build())
                : Optional.empty();
    }

    /** Passes on the sparse shards' operations. Each shard is read in order by one of the threads, which then runs {@code onShardEnd}. */
    public void readOperations(
            String taskName, int threadCount, Consumer<RowOperation> consumer, IntConsumer onShardEnd)
            throws IOException {
        try (var progress = Progress.createLoggedProgress(taskName, getRowCount(), "k rows", 1000)) {
            ShardTasks.runForEachShard(shardFiles.size(), threadCount, shard -> {
                files.streamFile(shardFiles.get(shard), input -> {
                    for (var operation = RowOperation.parseDelimitedFrom(input);
                            operation != null;
                            operation = RowOperation.parseDelimitedFrom(input)) {
                        consumer.accept(operation);
                        progress.addCount(RowOperations.countWrittenRows(operation));
                    }
                });
                onShardEnd.accept(shard);
            });
        }
    }
}
