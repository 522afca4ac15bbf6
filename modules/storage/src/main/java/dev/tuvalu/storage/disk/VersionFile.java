package dev.tuvalu.storage.disk;

import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.VersionState;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The file {@code cluster-version}: the highest finalized version that a coordinator or storage node has seen. It refuses an older
 * release before that opens the disk, and it outlasts a rollback of the metadata. Thread-safe.
 */
public final class VersionFile {
    private final Path file;
    private volatile VersionState versions;

    private VersionFile(Path file, VersionState versions) {
        this.file = file;
        this.versions = versions;
    }

    /** Reads the file in {@code directory}, if any, and throws {@code UnsupportedVersionException} if this release is too old for it. */
    public static VersionFile open(Path directory) throws IOException {
        Path file = directory.resolve("cluster-version");
        VersionState versions =
                MessageFiles.readMessage(file, VersionState.parser()).orElse(VersionState.getDefaultInstance());
        ClusterVersions.checkSupport(ClusterVersions.OWN_RELEASE, versions);
        return new VersionFile(file, versions);
    }

    /** Returns 0 before the first version is recorded. */
    public int getFinalizedVersion() {
        return versions.getFinalized();
    }

    /** Returns once the disk has {@code version} or a higher one. */
    public synchronized void recordFinalizedVersion(int version) throws IOException {
        if (version > versions.getFinalized()) {
            var raised = VersionState.newBuilder().setFinalized(version).build();
            MessageFiles.writeMessage(file, raised);
            versions = raised;
        }
    }
}
