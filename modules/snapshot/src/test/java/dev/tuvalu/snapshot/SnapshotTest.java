package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.core.data.RowValuesBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotTest {
    private static final int SHARD_COUNT = 2;
    private static final int PARTS_PER_SHARD = 2;

    @TempDir
    Path directory;

    @Test
    void readsTheWrittenOperationsAlternatingBetweenShards() throws IOException {
        assertThat(writeSnapshot(SnapshotTest::createPart)).isEqualTo(4);

        Snapshot snapshot = Snapshot.openSnapshot(directory);
        var operations = new ArrayList<RowOperation>();
        snapshot.readOperations("Reading", operations::add);

        assertThat(operations)
                .containsExactly(
                        createOperation(0, 0), createOperation(1, 0), createOperation(0, 1), createOperation(1, 1));
        assertThat(snapshot.getRowCount()).isEqualTo(4);
        assertThat(snapshot.getDenseModel().getEventCount()).isEqualTo(9);
    }

    @Test
    void refusesEveryFlippedByteTruncatedFileAndMissingFile() throws IOException {
        writeSnapshot(SnapshotTest::createPart);

        List<Path> files = MoreFiles.listFiles(directory);
        assertThat(files).hasSize(SHARD_COUNT + 7);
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
        assertThatThrownBy(() -> writeSnapshot(request -> {
                    checkState(request.getShard() != 1 || request.getFirstSegment() == 0, "interrupted");
                    return createPart(request);
                }))
                .hasRootCauseMessage("interrupted");
        assertRefused("incomplete");

        writeSnapshot(SnapshotTest::createPart);

        assertThatThrownBy(() -> writeSnapshot(SnapshotTest::createPart)).hasMessageContaining("is not empty");
        assertThat(Snapshot.openSnapshot(directory).getRowCount()).isEqualTo(4);
    }

    @Test
    void onlyItsOwnerCanReadASnapshot() throws IOException {
        Path output = directory.resolve("new");
        SnapshotWriter.writeSnapshot(output, new ReadOnlyModel(SHARD_COUNT, SnapshotTest::createPart), false);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(output)))
                .isEqualTo("rwx------");
        for (Path file : MoreFiles.listFiles(output)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void refusesANewerFormat() throws IOException {
        String manifest = "{\"format_version\": 4}";
        Files.writeString(directory.resolve("manifest.json"), manifest);
        Files.writeString(
                directory.resolve("SHA256SUMS"),
                Hashing.sha256().hashString(manifest, StandardCharsets.UTF_8) + "  manifest.json\n");

        assertRefused("format version 4; this release reads versions 1 to 3");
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

    private long writeSnapshot(Function<SnapshotPartRequest, SnapshotPart> readPart) throws IOException {
        return SnapshotWriter.writeSnapshot(directory, new ReadOnlyModel(SHARD_COUNT, readPart), false);
    }

    private void assertRefused(String expectedText) {
        assertThatThrownBy(() -> Snapshot.openSnapshot(directory))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedText);
    }

    private static SnapshotPart createPart(SnapshotPartRequest request) {
        assertThat(request.getMinToken()).isEqualTo("token");
        var part = SnapshotPart.newBuilder();
        if (request.getShard() == SHARD_COUNT) {
            part.getOperationBuilder().getDenseModelBuilder().setEventCount(9);
            return part.setModelConfig("cluster.shards = " + SHARD_COUNT).build();
        }
        if (request.getFirstSegment() + 1 < PARTS_PER_SHARD) {
            part.setNextRequest(request.toBuilder().setFirstSegment(request.getFirstSegment() + 1));
        }
        return part.setOperation(createOperation(request.getShard(), request.getFirstSegment()))
                .build();
    }

    private static RowOperation createOperation(int shard, int segment) {
        var rows = new RowValuesBuilder(1);
        rows.addRow(shard, segment, new short[] {3}, 4, 5, 6);
        return RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build();
    }
}
