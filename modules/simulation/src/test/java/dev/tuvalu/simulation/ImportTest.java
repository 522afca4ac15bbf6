package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.snapshot.ClusterModel;
import dev.tuvalu.snapshot.ModelRestorer;
import dev.tuvalu.snapshot.RowImporter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with 800 trained rows in a table that holds 1,000. */
class ImportTest {
    private LifecycleFixture fixture;
    private Map<RowKey, RowValue> trainedRows;

    @BeforeEach
    void trainModel(@TempDir Path directory) {
        fixture = new LifecycleFixture(directory, "table.max_rows=1000", "cluster.shards=1");
        fixture.scenario.trainRange(0, 200);
        trainedRows = fixture.readRows();
    }

    @Test
    void refusesOneNewRowMoreThanFitsBeforeAnythingChanges() {
        assertThatThrownBy(() -> importUsers(fixture.createModel(), LongStream.range(0, 401), false))
                .hasMessageContaining("than the 200 that fit");

        assertThat(fixture.readRows()).isEqualTo(trainedRows);
    }

    @Test
    void residentAndRepeatedIdsTakeNoCapacity() throws IOException {
        importUsers(fixture.createModel(), LongStream.range(0, 1800).map(index -> index % 400), false);

        assertThat(fixture.readRows().keySet()).hasSize(1000).containsAll(trainedRows.keySet());
    }

    @Test
    void failsWithoutEvictingWhenEventsTakeTheFreeRowsFirst() {
        SimulatedModel model = fixture.createModel(0, () -> fixture.scenario.trainRange(1000, 1010));

        assertThatThrownBy(() -> importUsers(model, LongStream.range(200, 400), false))
                .hasMessageContaining("40 of 200 rows were not imported");

        assertThat(fixture.readRows()).containsAllEntriesOf(trainedRows);
    }

    @Test
    void countsTheEvictionsThatItsOptionAllows() throws IOException {
        assertThat(importUsers(fixture.createModel(), LongStream.range(0, 1800).map(index -> index % 450), true))
                .isEqualTo(new RowImporter.Result(1800, 50));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnImportOrARestoreThatWouldPauseTraining(boolean allowEviction, @TempDir Path directory)
            throws IOException {
        fixture = new LifecycleFixture(
                directory,
                new ClusterSpec(2, 4, 8, ClusterSpec.DEFAULT.overrides())
                        .withOverrides(
                                "cluster.shards=12",
                                "table.segments=1",
                                "serving.copies=1",
                                "table.max_memory=1000000"));
        SimulatedCluster cluster = fixture.scenario.cluster;
        cluster.listNodes(Role.TRAINER)
                .subList(1, 4)
                .forEach(node -> node.getProcess().crash());
        fixture.scenario.simulator.runFor(Duration.ofSeconds(10));
        long rowCount = 12 * cluster.getView().getPlacement().getShardGrowthLimit();
        assertThat(rowCount).isPositive();
        var source = new LifecycleFixture(directory);
        source.scenario.trainRange(0, rowCount / 4);
        Path largeSnapshot = source.takeSnapshot();
        importUsers(fixture.createModel(), LongStream.range(0, 100), allowEviction);
        fixture.restoreSnapshot(fixture.takeSnapshot());
        Map<RowKey, RowValue> expectedRows = fixture.readRows();

        assertThatThrownBy(() -> importUsers(fixture.createModel(), LongStream.range(0, rowCount), allowEviction))
                .hasMessageContaining("would pause");
        assertThatThrownBy(() -> fixture.restoreSnapshot(
                        largeSnapshot,
                        fixture.createModel(),
                        new ModelRestorer.Options(allowEviction, false, false, List.of())))
                .hasMessageContaining("would pause");

        assertThat(fixture.readRows()).hasSize(100).isEqualTo(expectedRows);
    }

    private RowImporter.Result importUsers(ClusterModel model, LongStream ids, boolean allowEviction)
            throws IOException {
        Schema schema = fixture.scenario.cluster.getHistory().getSchema();
        var weights = new short[schema.getTableDimension() + 1];
        var rows = new RowValuesBuilder(weights.length);
        ids.forEach(id -> rows.addRow(schema.findTable("user"), id, weights, 0, 0, 0));
        var operation =
                RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build();
        RowImporter.RowSource source = consumer -> {
            consumer.accept(operation);
            return RowOperations.countWrittenRows(operation);
        };
        return new RowImporter(model, "user", source).importRows(allowEviction);
    }
}
