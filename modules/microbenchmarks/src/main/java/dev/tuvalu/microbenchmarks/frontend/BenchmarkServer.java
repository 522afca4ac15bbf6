package dev.tuvalu.microbenchmarks.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.reflect.Reflection;
import com.sun.management.ThreadMXBean;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.api.v1.VersionVector;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.frontend.FrontendSettings;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.PublicServer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Serves fake ingest and scoring on a loopback port, and prints the process's CPU time and allocation per request.
 * Scoring spins for 150 ns per candidate in place of the lookups and the model. Argument: PORT.
 */
final class BenchmarkServer implements ScoringService, IngestService {
    static final String API_TOKEN = "benchmark-token-0123456789";

    private static final long SCORING_NANOS_PER_CANDIDATE = 150;
    private static final int SHARD_COUNT = 16;
    private static final int REPORT_INTERVAL_MILLIS = 5_000;

    private final LongAdder requestCount = new LongAdder();

    public static void main(String[] arguments) throws Exception {
        Path tokenFile = Files.createTempFile("api-token", "");
        SecretFiles.writePrivateFile(tokenFile, API_TOKEN);
        System.setProperty("security.api_token_file", tokenFile.toString());
        Config config = ConfigFactory.load();
        var service = new BenchmarkServer();
        try (var _ = PublicServer.start(
                FrontendSettings.fromConfig(config, "127.0.0.1", Integer.parseInt(arguments[0])),
                Schema.fromConfig(config),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                new NodeServices(createReadyAdmin(), service, service, null))) {
            Files.delete(tokenFile);
            service.reportCosts();
        }
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        requestCount.increment();
        int candidateCount = IdColumns.countIds(request.getColumns(request.getColumnsCount() - 1));
        long endNanos = System.nanoTime() + candidateCount * SCORING_NANOS_PER_CANDIDATE;
        var response = ScoreResponse.newBuilder().setReplica("replica-0").setDenseVersion(640);
        for (int candidate = 0; candidate < candidateCount; candidate++) {
            response.addScores(1f / (candidate + 3));
        }
        var versions = VersionVector.newBuilder();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            versions.addShards(shard).addVersions(100_000);
        }
        ScoreResponse result = response.setVersions(versions).build();
        while (System.nanoTime() < endNanos) {
            Thread.onSpinWait();
        }
        return completedFuture(result);
    }

    @Override
    public CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request) {
        requestCount.increment();
        Token token = Token.of(RoutingHash.compute(request).selectPartition(SHARD_COUNT), 1);
        return completedFuture(
                TokenResponse.newBuilder().setToken(token.encode()).build());
    }

    @Override
    public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
        return createBarrier();
    }

    @Override
    public CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request) {
        return createBarrier();
    }

    @Override
    public CompletableFuture<SourceList> listSources() {
        return CompletableFuture.completedFuture(SourceList.getDefaultInstance());
    }

    @Override
    public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
        return createBarrier();
    }

    @Override
    public CompletableFuture<TokenResponse> createBarrier() {
        return completedFuture(TokenResponse.getDefaultInstance());
    }

    private static AdminService createReadyAdmin() {
        return Reflection.newProxy(AdminService.class, (_, method, _) -> {
            if (!method.getName().equals("isReady")) {
                throw new UnsupportedOperationException(method.getName());
            }
            return true;
        });
    }

    static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    void reportCosts() throws InterruptedException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        System.out.printf(
                "listening after %d ms%n", ManagementFactory.getRuntimeMXBean().getUptime());
        while (true) {
            long startCpuNanos = getProcessCpuNanos();
            long startAllocatedBytes = threads.getTotalThreadAllocatedBytes();
            Thread.sleep(REPORT_INTERVAL_MILLIS);
            long count = requestCount.sumThenReset();
            if (count > 0) {
                System.out.printf(
                        "server: %d requests/s, %.1f us CPU and %d B allocated per request%n",
                        count * 1000 / REPORT_INTERVAL_MILLIS,
                        (getProcessCpuNanos() - startCpuNanos) / 1e3 / count,
                        (threads.getTotalThreadAllocatedBytes() - startAllocatedBytes) / count);
            }
        }
    }
}
