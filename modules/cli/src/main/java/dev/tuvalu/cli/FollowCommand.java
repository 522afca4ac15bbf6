package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.follow.FollowProgress;
import dev.tuvalu.follow.FollowRuntime;
import dev.tuvalu.follow.Follower;
import dev.tuvalu.follow.Promotion;
import dev.tuvalu.loadgen.connection.Calls;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "follow", description = "Trains a cluster on the events and deletions of another one, exactly once.")
final class FollowCommand extends Subcommand implements FollowRuntime {
    private static final long RETRY_DELAY_MILLIS = 100;
    private static final long REPORT_INTERVAL_SECONDS = 10;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Option(names = "--from-dir", paramLabel = "D", description = "The directory of the source cluster.")
    private @Nullable Path sourceDirectory;

    @Option(
            names = "--from-url",
            paramLabel = "URL",
            split = ",",
            description = "A node of the source; repeatable. Replaces --from-dir.")
    private List<String> sourceUrls = new ArrayList<>();

    @Option(
            names = "--from-api-token-file",
            paramLabel = "FILE",
            description = "Holds the source's API token; required with --from-url.")
    private @Nullable Path sourceApiTokenFile;

    @Option(
            names = "--from-ca-certificate",
            paramLabel = "FILE",
            description = "PEM certificates to trust for the source's https URLs.")
    private @Nullable Path sourceCaCertificateFile;

    @Option(names = "--promote", description = "Makes the source refuse events, hands everything over, and exits.")
    private boolean promote;

    @Option(names = "--metrics-address", paramLabel = "HOST:PORT", description = "Serves /metrics.")
    private @Nullable String metricsAddress;

    @Override
    public Integer call() throws IOException {
        ClusterEndpoint sourceEndpoint = new ClusterOptions(
                        "--from-", sourceDirectory, sourceUrls, sourceApiTokenFile, sourceCaCertificateFile)
                .resolveEndpoint();
        ClusterEndpoint targetEndpoint = cluster.resolveEndpoint();
        try (var source = new RemoteCluster(sourceEndpoint);
                var target = new RemoteCluster(targetEndpoint)) {
            Follower follower = Follower.startFollower(source, target, this);
            getOutput()
                    .printf("Following cluster %s.%n", follower.sourceTopology().getClusterId());
            printOmittedFields(follower.sourceTopology(), follower.targetTopology());
            if (promote) {
                String token = new Promotion(follower, getOutput()::println).promoteTarget();
                getOutput().println("The target has saved every event of the source, and accepts new ones.");
                target.waitUntilVisible(token, timeout.getTimeout());
                getOutput().println("Its replicas reflect them.");
            } else {
                followUntilStopped(follower.progress());
            }
        }
        return ExitCode.OK;
    }

    /** The target has all of the progress, so a signal is a normal end at any time. */
    private void followUntilStopped(FollowProgress progress) throws IOException {
        try (var _ = startMetricsServer(progress)) {
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(
                            () -> {
                                if (!progress.getFailure().isDone()) {
                                    Runtime.getRuntime().halt(ExitCode.OK);
                                }
                            },
                            "shutdown"));
            waitUntilDone(progress.getFailure(), progress);
        }
    }

    private @Nullable HTTPServer startMetricsServer(FollowProgress progress) throws IOException {
        if (metricsAddress == null) {
            return null;
        }
        var registry = new PrometheusRegistry();
        GaugeWithCallback.builder()
                .name("tuvalu_follower_lag_seconds")
                .help("The age of the source's last entry that the target has saved, in the slowest partition")
                .callback(sample -> findLagSeconds(progress).ifPresent(sample::call))
                .register(registry);
        HostAndPort address = HostAndPort.fromString(metricsAddress);
        checkArgument(address.hasPort(), "--metrics-address is %s; expected HOST:PORT", metricsAddress);
        return HTTPServer.builder()
                .hostname(address.getHost())
                .port(address.getPort())
                .registry(registry)
                .buildAndStart();
    }

    private static Optional<Double> findLagSeconds(FollowProgress progress) {
        return Optional.of(progress.getSavedUnixMillis())
                .filter(unixMillis -> unixMillis != 0)
                .map(unixMillis -> Math.max(0, System.currentTimeMillis() - unixMillis) / 1000.0);
    }

    private void printOmittedFields(Topology source, Topology target) {
        var omitted = new ArrayList<>(Lists.transform(source.getFeaturesList(), Topology.Feature::getName));
        omitted.removeAll(Lists.transform(target.getFeaturesList(), Topology.Feature::getName));
        source.getObjectivesList().stream()
                .skip(target.getObjectivesCount() == 0 ? 1 : 0)
                .filter(objective -> !target.getObjectivesList().contains(objective))
                .forEach(omitted::add);
        if (!omitted.isEmpty()) {
            getOutput()
                    .printf(
                            "The target lacks these features and objectives, which are left out: %s%n",
                            String.join(", ", omitted));
        }
    }

    @Override
    public void execute(Runnable task) {
        ForkJoinPool.commonPool().execute(task);
    }

    @Override
    public void scheduleRetry(Runnable task) {
        CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, this)
                .execute(task);
    }

    @Override
    public <T> T callUntilSuccess(Supplier<CompletableFuture<T>> call) {
        return Calls.retryUntilSuccess(timeout.getTimeout(), () -> Calls.waitForResult(call.get()));
    }

    /** Only a promotion times out. A follower outlasts an outage of any length. */
    @Override
    public void waitUntilDone(CompletableFuture<?> future, FollowProgress progress) {
        Stopwatch sinceProgress = Stopwatch.createStarted();
        long savedUnixMillis = progress.getSavedUnixMillis();
        while (!future.thenApply(_ -> true)
                .completeOnTimeout(false, REPORT_INTERVAL_SECONDS, TimeUnit.SECONDS)
                .join()) {
            if (progress.getSavedUnixMillis() != savedUnixMillis) {
                savedUnixMillis = progress.getSavedUnixMillis();
                sinceProgress.reset().start();
            }
            getOutput()
                    .printf(
                            "%d events and %d deletions are saved. The lag is %s.%s%n",
                            progress.getEventCount(),
                            progress.getDeletionCount(),
                            findLagSeconds(progress)
                                    .map("at most %.1f s"::formatted)
                                    .orElse("unknown"),
                            progress.findError()
                                    .map(error -> " Retrying after: " + error)
                                    .orElse(""));
            Calls.checkAvailable(
                    !promote || sinceProgress.elapsed().compareTo(timeout.getTimeout()) < 0,
                    "The target has made no progress for --timeout; run the command again");
        }
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public String createBatchId() {
        return UUID.randomUUID().toString();
    }
}
