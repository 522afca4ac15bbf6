package dev.tuvalu.snapshot;

import static dev.tuvalu.dataset.FileSync.syncPath;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.MoreFiles;
import com.google.protobuf.TextFormat;
import com.typesafe.config.ConfigRenderOptions;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.dataset.Progress;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Writes a snapshot in the {@link SnapshotFormat}. Each of its threads holds one part of one shard at a time. */
public final class SnapshotWriter {

    /** Marks the directory of an unfinished snapshot. Its writer locks it. */
    private static final String PARTIAL_CHECKSUM_FILE = SnapshotFormat.CHECKSUM_FILE + ".partial";

    private interface Content {
        void writeTo(OutputStream output) throws IOException;
    }

    private final Path directory;
    private final ClusterModel cluster;
    private final Map<String, HashCode> checksumsByFile = new ConcurrentSkipListMap<>();
    private final AtomicLong rowCount = new AtomicLong();

    private SnapshotWriter(Path directory, ClusterModel cluster) {
        this.directory = directory;
        this.cluster = cluster;
    }

    /**
     * Writes a snapshot that reflects everything that was acknowledged before the call, and returns its row count.
     *
     * @param directory is absent, empty, or holds an interrupted snapshot
     * @param deletionsOnly omits the model
     */
    public static long writeSnapshot(Path directory, ClusterModel cluster, boolean deletionsOnly) throws IOException {
        ModelLifecycle lifecycle = cluster.readLifecycle();
        if (!deletionsOnly) {
            lifecycle.checkNoIncompleteRestore();
        }
        Path partialFile = Files.createDirectories(directory, createPermissions("rwx------"))
                .resolve(PARTIAL_CHECKSUM_FILE);
        if (!Files.exists(partialFile) && !MoreFiles.listFiles(directory).isEmpty()) {
            throw new IOException(directory + " is not empty; expected a new directory for each snapshot");
        }
        try (var channel = openPrivateFile(partialFile)) {
            if (channel.tryLock() == null) {
                throw new IOException("Another process is writing a snapshot to " + directory);
            }
            var writer = new SnapshotWriter(directory, cluster);
            writer.writeFiles(lifecycle, deletionsOnly);
            Channels.newOutputStream(channel.truncate(0))
                    .write(writer.formatChecksums().getBytes(UTF_8));
            channel.force(true);
            syncPath(directory);
            Files.move(partialFile, directory.resolve(SnapshotFormat.CHECKSUM_FILE), StandardCopyOption.ATOMIC_MOVE);
            syncPath(directory);
            return writer.rowCount.get();
        }
    }

    private void writeFiles(ModelLifecycle lifecycle, boolean deletionsOnly) throws IOException {
        var manifest = new LinkedHashMap<String, Object>();
        if (deletionsOnly) {
            writeLifecycle(lifecycle);
        } else {
            SnapshotSources sources;
            try (var _ = cluster.holdSources()) {
                SourceList before = cluster.listSources();
                // Read after the offsets, so that no record below them follows a deletion that this lifecycle lacks.
                writeLifecycle(cluster.readLifecycle());
                writeModel();
                sources = new SnapshotSources(before, cluster.listSources());
            }
            cluster.readLifecycle().checkNoRestoreSince(lifecycle);
            sources.checkNoSourceMoved();
            writeSources(SnapshotFormat.SOURCES_FILE, sources.before());
            writeSources(SnapshotFormat.LATER_SOURCES_FILE, sources.after());
            manifest.put("row_count", rowCount.get());
        }
        manifest.put("format_version", SnapshotFormat.VERSION);
        manifest.put("created_at", Instant.now().truncatedTo(ChronoUnit.SECONDS).toString());
        String json = ConfigValueFactory.fromMap(manifest)
                .render(ConfigRenderOptions.concise().setFormatted(true));
        writeFile(SnapshotFormat.MANIFEST_FILE, output -> output.write(json.getBytes(UTF_8)));
    }

    private void writeLifecycle(ModelLifecycle lifecycle) throws IOException {
        writeFile(SnapshotFormat.LIFECYCLE_FILE, output -> {
            for (ShardLifecycle shard : lifecycle.shards()) {
                shard.toBuilder().clearGrowthLimit().build().writeDelimitedTo(output);
            }
        });
    }

    private void writeSources(String name, SourceList sources) throws IOException {
        String text = TextFormat.printer().printToString(sources.toBuilder().clearExhaustive());
        writeFile(name, output -> output.write(text.getBytes(UTF_8)));
    }

    private void writeModel() throws IOException {
        int shardCount = cluster.getTopology().getShardCount();
        // This barrier follows the reading of the lifecycle, so a row whose deletion is recorded there is a later one.
        var request = SnapshotPartRequest.newBuilder()
                .setMinToken(cluster.createBarrier())
                .build();
        try (var progress = new Progress("Writing", 0, "k rows", 1000)) {
            ShardTasks.runForEachShard(
                    shardCount,
                    shard -> writeFile(
                            SnapshotFormat.getShardFile(shard),
                            output -> writeParts(
                                    request.toBuilder().setShard(shard).build(), output, progress)));
        }
        SnapshotPart dense =
                cluster.readPart(request.toBuilder().setShard(shardCount).build());
        writeFile(SnapshotFormat.DENSE_FILE, dense.getOperation()::writeDelimitedTo);
        writeFile(SnapshotFormat.CONFIG_FILE, dense.getModelConfigBytes()::writeTo);
    }

    private void writeParts(SnapshotPartRequest firstRequest, OutputStream output, Progress progress)
            throws IOException {
        var part = SnapshotPart.newBuilder().setNextRequest(firstRequest).build();
        while (part.hasNextRequest()) {
            part = cluster.readPart(part.getNextRequest());
            part.getOperation().writeDelimitedTo(output);
            int partRowCount = RowOperations.countWrittenRows(part.getOperation());
            rowCount.addAndGet(partRowCount);
            progress.addCount(partRowCount);
        }
    }

    private void writeFile(String name, Content content) throws IOException {
        try (var output = new HashingOutputStream(
                Hashing.sha256(),
                new BufferedOutputStream(
                        Channels.newOutputStream(
                                openPrivateFile(directory.resolve(name)).truncate(0)),
                        1 << 16))) {
            content.writeTo(output);
            checksumsByFile.put(name, output.hash());
        }
        syncPath(directory.resolve(name));
    }

    private static FileChannel openPrivateFile(Path file) throws IOException {
        return FileChannel.open(
                file, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), createPermissions("rw-------"));
    }

    private static FileAttribute<?> createPermissions(String permissions) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    }

    private String formatChecksums() {
        return checksumsByFile.entrySet().stream()
                .map(entry -> entry.getValue() + SnapshotFormat.CHECKSUM_SEPARATOR + entry.getKey() + "\n")
                .collect(Collectors.joining());
    }
}
