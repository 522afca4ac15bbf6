package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.runtime.UnsupportedVersionException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionFileTest {
    @TempDir
    Path directory;

    @Test
    void versionOnlyRisesAndOutlastsTheProcess() throws IOException {
        VersionFile file = VersionFile.open(directory);
        assertThat(file.getFinalizedVersion()).isZero();

        file.recordFinalizedVersion(ClusterVersions.MAX_VERSION);
        file.recordFinalizedVersion(ClusterVersions.MAX_VERSION - 1);

        assertThat(VersionFile.open(directory).getFinalizedVersion()).isEqualTo(ClusterVersions.MAX_VERSION);
    }

    @Test
    void refusesTheDiskOfALaterVersion() throws IOException {
        VersionFile.open(directory).recordFinalizedVersion(ClusterVersions.MAX_VERSION + 1);

        assertThatThrownBy(() -> VersionFile.open(directory))
                .isInstanceOf(UnsupportedVersionException.class)
                .hasMessageContaining("cannot be rolled back");
    }
}
