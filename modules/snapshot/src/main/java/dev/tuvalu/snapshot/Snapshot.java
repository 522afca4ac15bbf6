package dev.tuvalu.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.dataset.Progress;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A snapshot directory whose files all have their recorded checksums. */
public final class Snapshot {

    private final Path directory;
    private final SnapshotFiles files;
    private final ModelLifecycle lifecycle;
    private final Optional<SnapshotSources> sources;
    private final Config manifest;
    private final Config modelConfig;
    private final DenseModel denseModel;
    private final List<String> shardFiles;

    private Snapshot(Path directory) throws IOException {
        this.directory = directory;
        this.files = new SnapshotFiles(directory);
        this.manifest = files.getManifest();
        if (!manifest.hasPath("row_count")) {
            throw new IOException(directory + " was written with --deletions-only, and holds no model");
        }
        this.lifecycle = files.readLifecycle();
        this.sources = SnapshotSources.readSources(files);
        // The defaults supply the keys that were added after the snapshot's release.
        this.modelConfig = files.readConfig(SnapshotFormat.CONFIG_FILE).withFallback(ConfigFactory.defaultReference());
        this.denseModel = requireNonNull(RowOperation.parseDelimitedFrom(
                        files.readFile(SnapshotFormat.DENSE_FILE).newInput()))
                .getDenseModel();
        this.shardFiles = IntStream.range(0, modelConfig.getInt("cluster.shards"))
                .mapToObj(SnapshotFormat::getShardFile)
                .toList();
    }

    /** Reads every file once. Throws {@link IOException} if the snapshot is incomplete, damaged or of a newer format. */
    public static Snapshot openSnapshot(Path directory) throws IOException {
        var snapshot = new Snapshot(directory);
        try (var progress = Progress.createLoggedProgress("Verifying", snapshot.shardFiles.size(), " files", 1)) {
            ShardTasks.runForEachShard(snapshot.shardFiles.size(), shard -> {
                String name = snapshot.shardFiles.get(shard);
                snapshot.files.verifyChecksum(
                        name, MoreFiles.asByteSource(directory.resolve(name)).hash(Hashing.sha256()));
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

    /** Passes on the sparse shards' operations, one of each shard in turn, so that all owners work at the same time. */
    public void readOperations(String taskName, Consumer<RowOperation> consumer) throws IOException {
        try (var progress = createRowProgress(taskName)) {
            readFiles(shardFiles, progress, consumer);
        }
    }

    /** Passes on the sparse shards' operations in any order. {@code consumer} must be thread-safe. */
    void readOperationsConcurrently(String taskName, Consumer<RowOperation> consumer) throws IOException {
        try (var progress = createRowProgress(taskName)) {
            ShardTasks.runForEachShard(
                    shardFiles.size(), shard -> readFiles(List.of(shardFiles.get(shard)), progress, consumer));
        }
    }

    private Progress createRowProgress(String taskName) {
        return Progress.createLoggedProgress(taskName, getRowCount(), "k rows", 1000);
    }

    private void readFiles(List<String> names, Progress progress, Consumer<RowOperation> consumer) throws IOException {
        try (var closer = Closer.create()) {
            var inputs = new ArrayDeque<Map.Entry<String, HashingInputStream>>();
            for (String name : names) {
                var bytes = new BufferedInputStream(
                        closer.register(Files.newInputStream(directory.resolve(name))), 1 << 16);
                inputs.add(Map.entry(name, new HashingInputStream(Hashing.sha256(), bytes)));
            }
            for (var input = inputs.poll(); input != null; input = inputs.poll()) {
                RowOperation operation = RowOperation.parseDelimitedFrom(input.getValue());
                if (operation == null) {
                    files.verifyChecksum(input.getKey(), input.getValue().hash());
                } else {
                    consumer.accept(operation);
                    progress.addCount(RowOperations.countWrittenRows(operation));
                    inputs.add(input);
                }
            }
        }
    }
}
