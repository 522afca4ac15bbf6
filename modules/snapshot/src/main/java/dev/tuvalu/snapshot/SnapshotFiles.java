package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOConsumer;

/** Reads the files of a complete snapshot, and verifies their checksums. */
public final class SnapshotFiles {
    private final SnapshotStore store;
    private final Set<String> checksumLines;
    private final Config manifest;

    /** Throws {@link IOException} if the snapshot is incomplete, damaged or of a newer format. */
    public SnapshotFiles(SnapshotStore store) throws IOException {
        this.store = store;
        this.checksumLines = readChecksumLines(store);
        this.manifest = readConfig(SnapshotFormat.MANIFEST_FILE);
        if (manifest.getInt("format_version") > SnapshotFormat.VERSION) {
            throw new IOException("The snapshot in %s has format version %d; this release reads versions 1 to %d"
                    .formatted(store, manifest.getInt("format_version"), SnapshotFormat.VERSION));
        }
    }

    /**
     * Reads the lifecycles in {@code stores}, each without the deletions of {@code snapshot} and of the earlier ones.
     * Successive records are mostly equal, and a full one takes about 50 MB.
     */
    public static List<ModelLifecycle> readLaterLifecycles(Snapshot snapshot, List<SnapshotStore> stores)
            throws IOException {
        var lifecycles = new ArrayList<ModelLifecycle>();
        DeletionSet added = DeletionSet.EMPTY;
        for (SnapshotStore store : stores) {
            ModelLifecycle lifecycle = new SnapshotFiles(store).readLifecycle();
            checkArgument(
                    !lifecycle.shards().isEmpty(),
                    "--deletions-from is %s, whose format version 1 has no record of deletions",
                    store);
            lifecycles.add(lifecycle
                    .selectDeletionsMissingFrom(snapshot.getDeletions())
                    .selectDeletionsMissingFrom(added));
            added = added.mergeWith(lifecycles.getLast().collectDeletions());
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
        try (InputStream input = store.openFile(name)) {
            byte[] bytes = input.readAllBytes();
            verifyChecksum(name, Hashing.sha256().hashBytes(bytes));
            return UnsafeByteOperations.unsafeWrap(bytes);
        }
    }

    /** Passes the file to {@code reader}, and verifies the checksum afterwards. */
    void streamFile(String name, IOConsumer<InputStream> reader) throws IOException {
        try (var hashed = new HashingInputStream(Hashing.sha256(), store.openFile(name))) {
            var input = new BufferedInputStream(hashed, 1 << 16);
            reader.accept(input);
            ByteStreams.exhaust(input);
            verifyChecksum(name, hashed.hash());
        }
    }

    private static Set<String> readChecksumLines(SnapshotStore store) throws IOException {
        try (InputStream input = store.openFile(SnapshotStore.CHECKSUM_FILE)) {
            return new String(input.readAllBytes(), ISO_8859_1).lines().collect(Collectors.toSet());
        } catch (NoSuchFileException error) {
            throw store.toString().equals(error.getFile())
                    ? error
                    : new IOException(
                            "%s has no %s, so it is an incomplete snapshot or none"
                                    .formatted(store, SnapshotStore.CHECKSUM_FILE),
                            error);
        }
    }

    private void verifyChecksum(String name, HashCode checksum) throws IOException {
        if (!checksumLines.contains(checksum + SnapshotFormat.CHECKSUM_SEPARATOR + name)) {
            throw new IOException("The snapshot is damaged: the checksum of %s/%s is not the one in %s"
                    .formatted(store, name, SnapshotStore.CHECKSUM_FILE));
        }
    }
}
