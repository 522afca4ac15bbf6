package dev.tuvalu.dataset.embedding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.OperationEncoder;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EmbeddingReaderTest {
    private static final int CLIP_FEATURE = 1;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.csv   | id,shard,version,bias,embedding_0,embedding_1;18446744073709551615,3,9,-2.4414062E-4,-8.0,7.999756
            a.csv   | embedding_1,embedding_0,bias,id;;8,-8,-0.0003,"-1"
            a.jsonl | {"id":"18446744073709551615","shard":3,"version":9,"bias":-2.4414062E-4,"embedding":[-8.0,7.999756]}
            a.jsonl | {"embedding":[-8,8],"bias":-0.0002,"id":18446744073709551615};;
            """)
    void readsColumnsByNameAndRoundsWeights(String fileName, String lines) throws IOException {
        var expected = new RowValuesBuilder(3);
        expected.addRow(CLIP_FEATURE, -1, new short[] {Short.MIN_VALUE, Short.MAX_VALUE, -1}, 0, 0, 0);

        assertThat(readRows(fileName, lines, "")).containsExactly(expected.takeRows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.csv   | ;                                                  | is empty
            a.csv   | id,bias,embedding_0;1,0,0                          | line 2 (embedding_1): the value is missing
            a.csv   | id,bias,embedding_0,embedding_1,embedding_2;1,0,0,0,0 | (embedding_2): "0" is beyond model.dimension
            a.csv   | id,id,bias,embedding_0,embedding_1;1,2,0,0,0       | has the column "id" more than once
            a.csv   | id,bias,embedding_0,embedding_1;1,0,0,0;2,0,0      | line 3
            a.csv   | id,bias,embedding_0,embedding_1;1,0,0,0,0          | line 2
            a.csv   | id,bias,embedding_0,embedding_1;x,0,0,0            | (id): "x" is not an integer
            a.csv   | id,bias,embedding_0,embedding_1;1,NaN,0,0          | (bias): "NaN" is not a number from -8 to 8
            a.csv   | id,bias,embedding_0,embedding_1;1,0,,0             | (embedding_0): the value is missing
            a.jsonl | {"id":1,"bias":0,"embedding":[0,8.1]}              | has the element "8.1", which is not a number
            a.jsonl | {"id":1,"bias":0,"embedding":[0,0,0]}              | has 3 elements; model.dimension is 2
            a.jsonl | {"id":null,"bias":0,"embedding":[0,0]}             | (id): the value is missing
            a.jsonl | {"id":[1],"bias":0,"embedding":[0,0]}              | (id): the list is not an integer
            a.jsonl | {"id":1,"bias":0,"embedding":[0,0]};{"embedding":[ | line 2
            a.jsonl | {"id":1,"embedding":[0,0]};[1] | expected a JSON object
            a.jsonl | [1]                                                | line 1 lacks the columns [id]
            """)
    void namesTheLineAndTheCauseOfAnError(String fileName, String lines, String expectedText) {
        assertThatThrownBy(() -> readRows(fileName, lines, ""))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll(fileName, expectedText);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.csv", "a.jsonl"})
    void readsStringIdsAndTheirExportWithSeveralObjectives(String fileName) throws IOException {
        String settings = "features.clip.id_type = string, model.objectives = [finish, like]";
        var expected = new RowValuesBuilder(4);
        expected.addRow(CLIP_FEATURE, StringIds.hashId("17"), new short[] {4096, 8192, -4096, 2048}, 0, 0, 0);
        RowValues rows = expected.takeRows();
        assertThat(readRows("b.csv", "id,bias,bias_like,embedding_0,embedding_1;17,-1,0.5,1,2", settings))
                .containsExactly(rows);

        Config config = createConfig(settings);
        var schema = Schema.fromConfig(config);
        var tableSettings = TableSettings.fromConfig(config);
        var exported = new StringWriter();
        try (var memory = new TableMemory()) {
            var table = ShardTable.createEmpty(tableSettings.createLayout(schema, true), memory);
            EncodedStep step = new OperationEncoder(schema, tableSettings)
                    .encodeOperation(
                            table,
                            RowOperation.newBuilder().setWrittenRows(rows).build(),
                            0,
                            1,
                            new SplittableRandom(1))
                    .step();
            table.applyStep(1, 0, step.rows(), step.optimizer());
            new EmbeddingWriter(
                            exported,
                            EmbeddingWriter.selectFormat(Path.of(fileName)),
                            CLIP_FEATURE,
                            true,
                            2,
                            schema.objectives())
                    .writeShard(0, table);
        }

        assertThat(readRows(fileName, exported.toString(), settings)).containsExactly(rows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ",ID,Embedding_0,Embedding_1;0, a ,1,2",
                "Exported rows;id\tembedding;a\t[1. 2.]",
                "\uFEFFid,embedding;a,\"[1.0, 2.0]\"",
                "[{\"id\": \"a\", \"embedding\": [1, 2], \"note\": {}}]"
            })
    void readsWhatEventFilesMayContainAndSetsAnAbsentBiasToZero(String lines) throws IOException {
        var expected = new RowValuesBuilder(3);
        expected.addRow(CLIP_FEATURE, StringIds.hashId("a"), new short[] {4096, 8192, 0}, 0, 0, 0);

        assertThat(readRows("a.csv", lines, "features.clip.id_type = string")).containsExactly(expected.takeRows());
    }

    @ParameterizedTest
    @CsvSource({"17.0, floating-point", "Jos\uFFFD, not valid UTF-8"})
    void refusesAStringIdThatAnExportHasChanged(String id, String expectedText) {
        assertThatThrownBy(() -> readRows(
                        "a.csv", "id,bias,embedding_0,embedding_1;" + id + ",0,0,0", "features.clip.id_type = string"))
                .hasMessageContaining(expectedText);
    }

    private static Config createConfig(String settings) {
        return ConfigFactory.parseString("model.dimension = 2\n" + settings)
                .withFallback(ConfigFactory.defaultReference());
    }

    private List<RowValues> readRows(String fileName, String lines, String settings) throws IOException {
        Path file = Files.writeString(directory.resolve(fileName), lines.replace(';', '\n'));
        var schema = Schema.fromConfig(createConfig(settings));
        var rows = new ArrayList<RowValues>();
        EmbeddingReader.readFiles(
                List.of(file),
                InputOptions.DEFAULTS,
                schema,
                CLIP_FEATURE,
                operation -> rows.add(operation.getWrittenRows()));
        return rows;
    }
}
