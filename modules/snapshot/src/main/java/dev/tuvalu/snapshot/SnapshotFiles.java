package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.core.data.DeletionSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reads the files of a complete snapshot directory, and verifies their checksums. */
public final class SnapshotFiles {
    private final Path directory;
    private final Set<String> checksumLines;
    private final Config manifest;

    /** Throws {@link IOException} if the snapshot is incomplete, damaged or of a newer format. */
    public SnapshotFiles(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            throw new NoSuchFileException(directory.toString());
        }
        if (!Files.exists(directory.resolve(SnapshotFormat.CHECKSUM_FILE))) {
            throw new IOException("%s has no %s, so it is an incomplete snapshot or none"
                    .formatted(directory, SnapshotFormat.CHECKSUM_FILE));
        }
        this.directory = directory;
        this.checksumLines =
                Set.copyOf(Files.readAllLines(directory.resolve(SnapshotFormat.CHECKSUM_FILE), ISO_8859_1));
        this.manifest = readConfig(SnapshotFormat.MANIFEST_FILE);
        if (manifest.getInt("format_version") > SnapshotFormat.VERSION) {
            throw new IOException("The snapshot in %s has format version %d; this release reads versions 1 to %d"
                    .formatted(directory, manifest.getInt("format_version"), SnapshotFormat.VERSION));
        }
    }

    /**
     * Reads the lifecycles in {@code directories}, each without the deletions of {@code snapshot} and of the earlier ones.
     * Successive records are mostly equal, and a full one takes 32 MB.
     */
    public static List<ModelLifecycle> readLaterLifecycles(Snapshot snapshot, List<Path> directories)
            throws IOException {
        var lifecycles = new ArrayList<ModelLifecycle>();
        DeletionSet known = snapshot.getLifecycle().collectDeletions();
        for (Path directory : directories) {
            ModelLifecycle lifecycle = new SnapshotFiles(directory).readLifecycle();
            checkArgument(
                    !lifecycle.shards().isEmpty(),
                    "--deletions-from is %s, whose format version 1 has no record of deletions",
                    directory);
            lifecycles.add(lifecycle.selectDeletionsMissingFrom(known));
            known = known.mergeWith(lifecycles.getLast().collectDeletions());
        }
        return lifecycles;
    }

    public ModelLifecycle readLifecycle() throws IOException {
        var shards = new ArrayList<ShardLifecycle>();
        if (manifest.getInt("format_version") > 1) {
            InputStream input = readFile(SnapshotFormat.LIFECYCLE_FILE).newInput();
            while (input.available() > 0) {
                shards.add(ShardLifecycle.parseDelimitedFrom(input));
            }
        }
        return new ModelLifecycle(shards);
    }

    Config getManifest() {
        return manifest;
    }

    Config readConfig(String name) throws IOException {
        return ConfigFactory.parseString(readFile(name).toStringUtf8());
    }

    ByteString readFile(String name) throws IOException {
        byte[] bytes = Files.readAllBytes(directory.resolve(name));
        verifyChecksum(name, Hashing.sha256().hashBytes(bytes));
        return ByteString.copyFrom(bytes);
    }

    void verifyChecksum(String name, HashCode checksum) throws IOException {
        if (!checksumLines.contains(checksum + SnapshotFormat.CHECKSUM_SEPARATOR + name)) {
            throw new IOException("The snapshot is damaged: the checksum of %s is not the one in %s"
                    .formatted(directory.resolve(name), SnapshotFormat.CHECKSUM_FILE));
        }
    }
}
