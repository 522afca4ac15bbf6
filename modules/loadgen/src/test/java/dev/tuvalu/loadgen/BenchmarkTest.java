package dev.tuvalu.loadgen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tuvalu.loadgen.load.BenchSchema;
import dev.tuvalu.loadgen.report.BenchReport;
import dev.tuvalu.loadgen.report.PartialReport;
import dev.tuvalu.loadgen.report.ReportFiles;
import dev.tuvalu.workload.TrafficMix;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkTest {
    private final FakeCluster cluster = new FakeCluster();

    @TempDir
    Path directory;

    @Test
    void mergesPartialReportsOfSeveralGenerators() throws IOException {
        var storedReports = new ArrayList<PartialReport>();
        for (PartialReport partial : runGenerators(3)) {
            ReportFiles.writeReport(directory.resolve("partial.json"), partial);
            storedReports.add(ReportFiles.readPartialReport(directory.resolve("partial.json")));
        }

        JsonNode report = convertToJson(BenchReport.mergeReports(storedReports.reversed()));

        assertThat(report.get("audit_passed").asBoolean()).isTrue();
        assertThat(report.at("/ack_ms/count").asInt()).isEqualTo(100);
        assertThat(report.at("/score_ms/count").asInt()).isEqualTo(60);
        assertThat(report.at("/score_ms/hedges").asInt()).isEqualTo(60);
        assertThat(report.at("/score_ms/refusals").asInt()).isEqualTo(60);
        assertThat(report.at("/replicas/nodes/0/score_share").asDouble()).isEqualTo(1);
        assertThat(report.at("/replicas/nodes/1/freshness_ms/count")).isEqualTo(report.at("/freshness_ms/count"));
        assertThat(report.at("/quality/earlier_events").asInt()).isEqualTo(14_003);
        assertThat(report.at("/resident_candidate_share").asDouble()).isEqualTo(1);
        assertThat(report.at("/quality/auc").asDouble()).isEqualTo(0.5);
        assertThat(report.at("/servers/stage_mean_ms/apply").asDouble()).isEqualTo(1);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> BenchReport.mergeReports(storedReports.subList(0, 2)))
                .withMessageContaining("[0, 1]");
    }

    @Test
    void failsAuditWithoutFiguresWhenBatchIsDropped() throws IOException {
        cluster.trainingCounts.put("run-1-6", 0);

        JsonNode report = convertToJson(BenchReport.mergeReports(runGenerators(2)));

        assertThat(report.fieldNames()).toIterable().containsExactly("audit_passed", "audit_failures", "settings");
        assertThat(report.at("/audit_failures/0").asText())
                .isEqualTo("The event count of the dense shard grew by 9903; expected 10003");
    }

    @Test
    void failsAuditWhenBatchIsDoubled() {
        cluster.trainingCounts.put("run-0-6", 2);

        assertThat(runAudit()).contains("The event count of all clip rows grew by 10102; expected 10002");
    }

    @Test
    void failsAuditWhenDoubledBatchCompensatesDroppedBatch() {
        cluster.trainingCounts.put("run-0-6", 0);
        cluster.trainingCounts.put("run-0-8", 2);

        assertThat(runAudit()).isNotEmpty().allMatch(failure -> failure.matches("The event count of \\w+ \\d+ .*"));
    }

    @Test
    void failsAuditWhenReplicaReportsTokenWithoutChangedRow() {
        cluster.emptyReplicas.add("replica-1");

        assertThat(runAudit()).isNotEmpty().allMatch(failure -> failure.startsWith("replica-1 reported a token"));
    }

    @Test
    void failsAuditWhenCopyDiffersOrIsUnreachable() {
        cluster.divergentNodes.add("replica-0");
        cluster.unreachableNodes.add("replica-1");

        assertThat(runAudit())
                .anyMatch(failure -> failure.startsWith("Shard 0 differs"))
                .anyMatch(failure -> failure.startsWith("replica-1 is not listed as faulted"));
    }

    @Test
    void resendsBatchWithUnknownOutcomeAndCountsItAsInfinite() throws IOException {
        cluster.lostAcknowledgements.add("run-0-6");

        JsonNode report = convertToJson(BenchReport.mergeReports(runGenerators(1)));

        assertThat(report.get("audit_passed").asBoolean()).isTrue();
        assertThat(report.at("/ack_ms/errors").asInt()).isEqualTo(1);
        assertThat(report.at("/ack_ms/errors_by_code/UNAVAILABLE").asInt()).isEqualTo(1);
        assertThat(report.at("/ack_ms/max").isNumber()).isTrue();
        assertThat(report.at("/ack_ms/max").asDouble()).isInfinite();
    }

    @Test
    void refusesReusedRunId() {
        runAudit();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Benchmark(cluster, createSettings(1), 0, _ -> {}).runGenerator(false))
                .withMessageContaining("--run-id");
    }

    private List<String> runAudit() {
        return BenchReport.mergeReports(runGenerators(1)).auditFailures();
    }

    private List<PartialReport> runGenerators(int generatorCount) {
        List<CompletableFuture<PartialReport>> generators = IntStream.range(0, generatorCount)
                .mapToObj(index -> new Benchmark(cluster, createSettings(generatorCount), index, _ -> {}))
                .map(benchmark ->
                        CompletableFuture.supplyAsync(() -> benchmark.runGenerator(false), Thread.ofPlatform()::start))
                .toList();
        return generators.stream().map(CompletableFuture::join).toList();
    }

    /** One second without warm-up: 100 batches of 100 events, and 60 scoring requests. */
    private static BenchSettings createSettings(int generatorCount) {
        return new BenchSettings(
                "run",
                generatorCount,
                BenchSchema.DEFAULT,
                20_000,
                1,
                0,
                1,
                10_000,
                100,
                TrafficMix.PEAK,
                60,
                20,
                50,
                100,
                true,
                List.of(),
                List.of(),
                Map.of());
    }

    private JsonNode convertToJson(BenchReport report) throws IOException {
        Path file = directory.resolve("report.json");
        ReportFiles.writeReport(file, report);
        return new ObjectMapper().readTree(file.toFile());
    }
}
