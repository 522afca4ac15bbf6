package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.snapshot.ClusterModel;
import dev.tuvalu.dataset.snapshot.RowImporter;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
