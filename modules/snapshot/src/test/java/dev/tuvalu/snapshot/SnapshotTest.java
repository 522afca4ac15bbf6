package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.SnapshotOrigin;
import dev.tuvalu.snapshot.store.DirectoryStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotTest {
    private static final int SHARD_COUNT = 2;
    private static final ReadOnlyModel MODEL = new ReadOnlyModel(SHARD_COUNT);

    @TempDir
    Path directory;

    @Test
    void readsTheWrittenRowsAndTheirOrigin() throws IOException {
        assertThat(writeSnapshot(MODEL)).isEqualTo(4);

        Snapshot snapshot = Snapshot.openSnapshot(new DirectoryStore(directory));
        var ids = new ArrayList<Long>();
        snapshot.readOperations(
                "Reading",
                1,
                operation -> ids.addAll(operation.getWrittenRows().getKeys().getIdsList()),
                _ -> {});

        assertThat(ids).containsExactly(MODEL.findId(0, 0), MODEL.findId(0, 1), MODEL.findId(1, 0), MODEL.findId(1, 1));
        assertThat(snapshot.getOrigin())
                .contains(SnapshotOrigin.newBuilder()
                        .setClusterId("cluster")
                        .addEventOffsets(7)
                        .build());
        assertThat(snapshot.getRowCount()).isEqualTo(4);
        assertThat(snapshot.getDenseModel().getEventCount()).isEqualTo(9);
    }

    @Test
    void refusesEveryFlippedByteTruncatedFileAndMissingFile() throws IOException {
        writeSnapshot(MODEL);

        List<Path> files = MoreFiles.listFiles(directory);
        assertThat(files).hasSize(SHARD_COUNT + 6);
        for (Path file : files) {
            byte[] original = Files.readAllBytes(file);
            for (int offset = 0; offset < original.length; offset++) {
                byte[] damaged = original.clone();
                damaged[offset] ^= 1;
                Files.write(file, damaged);
                assertRefused("damaged");
            }
            Files.write(file, Arrays.copyOf(original, original.length / 2));
            assertRefused("damaged");
            Files.delete(file);
            assertRefused(file.getFileName().toString());
            Files.write(file, original);
        }
    }

    @Test
    void refusesAnInterruptedSnapshotAndReplacesItButNoCompleteOne() throws IOException {
        assertThatThrownBy(() -> writeSnapshot(new ReadOnlyModel(
                        SHARD_COUNT,
                        DeletionRecord.getDefaultInstance(),
                        request ->
                                checkState(request.getShard() != 1 || request.getFirstSegment() == 0, "interrupted"))))
                .hasMessage("interrupted");
        assertRefused("incomplete");

        writeSnapshot(MODEL);

        assertThatThrownBy(() -> writeSnapshot(MODEL)).hasMessageContaining("is not empty");
        assertThat(Snapshot.openSnapshot(new DirectoryStore(directory)).getRowCount())
                .isEqualTo(4);
    }

    @Test
    void onlyItsOwnerCanReadASnapshot() throws IOException {
        Path output = directory.resolve("new");
        SnapshotWriter.writeSnapshot(new DirectoryStore(output), MODEL);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(output)))
                .isEqualTo("rwx------");
        for (Path file : MoreFiles.listFiles(output)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void refusesANewerFormat() throws IOException {
        String manifest = "{\"format_version\": 5}";
        Files.writeString(directory.resolve("manifest.json"), manifest);
        Files.writeString(
                directory.resolve("SHA256SUMS"),
                Hashing.sha256().hashString(manifest, StandardCharsets.UTF_8) + "  manifest.json\n");

        assertRefused("format version 5; this release reads versions 1 to 4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            model.dimension=8                   | model.dimension is 16 in the snapshot, but 8
            model.hidden_units=64               | model.hidden_units
            model.objectives=[finish, like]     | model.objectives
            features.user.id_type=string        | features.user.id_type
            features.author.table=user          | features.author.table
            model.features=[user, clip, author] | "category", which the cluster
            features.author.side=request        | features.author.side is candidate in the snapshot, but request
            """)
    void refusesAClusterOfAnotherShape(String setting, String expectedText) {
        Config defaults = ConfigFactory.defaultReference();

        assertThatThrownBy(() -> new RestorePlan(
                        defaults, ConfigFactory.parseString(setting).withFallback(defaults)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedText);
    }

    @Test
    void refusesAClusterWithAnotherUnitOfLabels() {
        Config cluster =
                ConfigFactory.parseString("model.objectives = [watch]").withFallback(ConfigFactory.defaultReference());
        Config snapshot =
                ConfigFactory.parseString("objectives.watch.max_value = 300").withFallback(cluster);

        assertThatThrownBy(() -> new RestorePlan(snapshot, cluster))
                .hasMessage("objectives.*.max_value is {watch=300.0} in the snapshot, but {} in the cluster");
    }

    private long writeSnapshot(ClusterModel model) throws IOException {
        return SnapshotWriter.writeSnapshot(new DirectoryStore(directory), model);
    }

    private void assertRefused(String expectedText) {
        assertThatThrownBy(() -> Snapshot.openSnapshot(new DirectoryStore(directory)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedText);
    }
}
