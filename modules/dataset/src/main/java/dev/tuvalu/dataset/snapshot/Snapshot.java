package dev.tuvalu.dataset.snapshot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.dataset.Progress;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A snapshot directory whose files all have their recorded checksums. */
public final class Snapshot {
    private final Path directory;
    private final Set<String> checksumLines;
    private final Config manifest;
    private final Config modelConfig;
    private final DenseModel denseModel;
    private final List<String> shardFiles;

    private Snapshot(Path directory) throws IOException {
        this.directory = directory;
        this.checksumLines =
                Set.copyOf(Files.readAllLines(directory.resolve(SnapshotFormat.CHECKSUM_FILE), ISO_8859_1));
        this.manifest = readConfig(SnapshotFormat.MANIFEST_FILE);
        if (manifest.getInt("format_version") > SnapshotFormat.VERSION) {
            throw new IOException("The snapshot in %s has format version %d; this release reads versions 1 to %d"
                    .formatted(directory, manifest.getInt("format_version"), SnapshotFormat.VERSION));
        }
        // The defaults supply the keys that were added after the snapshot's release.
        this.modelConfig = readConfig(SnapshotFormat.CONFIG_FILE).withFallback(ConfigFactory.defaultReference());
        this.denseModel = requireNonNull(RowOperation.parseDelimitedFrom(
                        readFile(SnapshotFormat.DENSE_FILE).newInput()))
                .getDenseModel();
        this.shardFiles = IntStream.range(0, modelConfig.getInt("cluster.shards"))
                .mapToObj(SnapshotFormat::getShardFile)
                .toList();
    }

    /** Reads every file once. Throws {@link IOException} if the snapshot is incomplete, damaged or of a newer format. */
    public static Snapshot openSnapshot(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            throw new NoSuchFileException(directory.toString());
        }
        if (!Files.exists(directory.resolve(SnapshotFormat.CHECKSUM_FILE))) {
            throw new IOException("%s has no %s, so it is an incomplete snapshot or none"
                    .formatted(directory, SnapshotFormat.CHECKSUM_FILE));
        }
        var snapshot = new Snapshot(directory);
        try (var progress = new Progress("Verifying", snapshot.shardFiles.size(), " files", 1)) {
            for (String name : snapshot.shardFiles) {
                snapshot.verifyChecksum(
                        name, MoreFiles.asByteSource(directory.resolve(name)).hash(Hashing.sha256()));
                progress.addCount(1);
            }
        }
        return snapshot;
    }

    public long getRowCount() {
        return manifest.getLong("row_count");
    }

    public Config getModelConfig() {
        return modelConfig;
    }

    public DenseModel getDenseModel() {
        return denseModel;
    }

    /** Passes on the sparse shards' operations, one of each shard in turn, so that all owners work at the same time. */
    public void readOperations(Consumer<RowOperation> consumer) throws IOException {
        try (var closer = Closer.create();
                var progress = new Progress("Restoring", getRowCount(), "k rows", 1000)) {
            var inputs = new ArrayDeque<Map.Entry<String, HashingInputStream>>();
            for (String name : shardFiles) {
                var bytes = new BufferedInputStream(
                        closer.register(Files.newInputStream(directory.resolve(name))), 1 << 16);
                inputs.add(Map.entry(name, new HashingInputStream(Hashing.sha256(), bytes)));
            }
            for (var input = inputs.poll(); input != null; input = inputs.poll()) {
                RowOperation operation = RowOperation.parseDelimitedFrom(input.getValue());
                if (operation == null) {
                    verifyChecksum(input.getKey(), input.getValue().hash());
                } else {
                    consumer.accept(operation);
                    progress.addCount(operation.getWrittenRows().getKeys().getIdsCount());
                    inputs.add(input);
                }
            }
        }
    }

    private Config readConfig(String name) throws IOException {
        return ConfigFactory.parseString(readFile(name).toStringUtf8());
    }

    private ByteString readFile(String name) throws IOException {
        byte[] bytes = Files.readAllBytes(directory.resolve(name));
        verifyChecksum(name, Hashing.sha256().hashBytes(bytes));
        return ByteString.copyFrom(bytes);
    }

    private void verifyChecksum(String name, HashCode checksum) throws IOException {
        if (!checksumLines.contains(checksum + SnapshotFormat.CHECKSUM_SEPARATOR + name)) {
            throw new IOException("The snapshot is damaged: the checksum of %s is not the one in %s"
                    .formatted(directory.resolve(name), SnapshotFormat.CHECKSUM_FILE));
        }
    }
}
