package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.dataset.embedding.DormantRowSpool;
import dev.tuvalu.dataset.embedding.EmbeddingWriter;
import dev.tuvalu.dataset.embedding.ShardDownloader;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.memory.TableMemory;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
    private static final int DIMENSION = 64;
    private static final int CLIP_FEATURE = 1;
    private static final int ID_COUNT = 5000;
    private static final ClusterSpec SPEC =
            ClusterSpec.DEFAULT.withOverrides("cluster.shards=1", "table.segments=16", "model.dimension=" + DIMENSION);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesEveryRowAsOfOneVersionWhileEachPartIsAtALaterOne(boolean hasDisks, @TempDir Path directory)
            throws IOException {
        var scenario = Scenario.startIdle(
                hasDisks ? SPEC.withOverrides("table.max_memory=700000", "table.max_disk=64MiB") : SPEC);
        scenario.trainRange(0, ID_COUNT);
        var parts = new ArrayList<ExportShardResponse>();
        var output = new StringWriter();

        var spool = new DormantRowSpool(Files.createFile(directory.resolve("spool")));
        var downloader = new ShardDownloader(getReplica(scenario).getAdmin().getTopology(), new TableMemory(), spool);
        try (spool;
                ShardTable table = downloader.downloadShard(0, request -> {
                    // Changes half of the rows that the previous round wrote, and inserts as many.
                    scenario.trainRange(ID_COUNT + 200L * (parts.size() - 1), ID_COUNT + 200L * (parts.size() + 1));
                    scenario.trainRange(100L * parts.size(), 100L * (parts.size() + 1));
                    scenario.simulator.runFor(Duration.ofMillis(100));
                    parts.add(exportPart(scenario, request));
                    return parts.getLast();
                })) {
            var writer =
                    new EmbeddingWriter(output, EmbeddingWriter.Format.CSV, CLIP_FEATURE, false, DIMENSION, List.of());
            writer.writeShard(0, table);
            writer.writeDormantRows(0, table, spool);
        }

        assertThat(parts.stream().map(ExportShardResponse::getVersion).distinct())
                .hasSizeGreaterThan(2);
        assertThat(getReplica(scenario).getAdmin().getStatus().getShards(0).getDormantRowCount() > ID_COUNT)
                .isEqualTo(hasDisks);
        List<String> lines = output.toString().lines().skip(1).toList();
        assertThat(lines).hasSize(ID_COUNT + 200 * parts.size()).doesNotHaveDuplicates();
        lines.forEach(line -> assertCommittedRow(scenario, line, parts.getLast().getVersion()));
    }

    @Test
    void exportsSegmentsWhileReceivedStepsWaitToBeApplied() {
        var scenario = Scenario.startBusy(SPEC);
        var _ = new ScoringOverload(scenario.simulator, List.of(getReplica(scenario)), Duration.ofMillis(20));
        scenario.simulator.runFor(Duration.ofSeconds(1));

        ExportShardResponse part = exportPart(scenario, ExportShardRequest.getDefaultInstance());

        assertThat(part.getStepsList()).isEmpty();
        assertThat(part.getSegmentsList()).isNotEmpty();
    }

    @Test
    void refusesAVersionOutsideTheWindowAndASegmentOutsideTheShard() {
        var scenario = Scenario.startIdle(SPEC.withOverrides("catch_up.window_size=1"));
        var request = ExportShardRequest.newBuilder().setFirstSegment(1);

        Scenario.assertFailsWith(
                ErrorCode.UNAVAILABLE,
                () -> exportPart(scenario, request.setVersion(1).build()));
        Scenario.assertFailsWith(
                ErrorCode.UNAVAILABLE,
                () -> exportPart(scenario, request.setVersion(1_000_000).build()));
        Scenario.assertFailsWith(
                ErrorCode.INVALID_ARGUMENT,
                () -> exportPart(scenario, request.setFirstSegment(16).build()));
    }

    private static void assertCommittedRow(Scenario scenario, String line, long version) {
        List<String> fields = Splitter.on(',').splitToList(line);
        RowValue row = scenario.cluster
                .getHistory()
                .getRow(new RowKey(CLIP_FEATURE, Long.parseLong(fields.getFirst())), version);
        var expected = new ArrayList<>(List.of(fields.getFirst(), "0", Long.toString(version)));
        row.weights().forEach(weight -> expected.add(Float.toString(weight * RowBatch.WEIGHT_UNIT)));
        expected.add(3, expected.removeLast());
        assertThat(fields).isEqualTo(expected);
    }

    private static ExportShardResponse exportPart(Scenario scenario, ExportShardRequest request) {
        return scenario.cluster.awaitResult(
                getReplica(scenario).callService(services -> services.admin().exportShard(request)), Scenario.TIMEOUT);
    }

    private static SimulatedNode getReplica(Scenario scenario) {
        return scenario.cluster.getNode("replica-0");
    }
}
