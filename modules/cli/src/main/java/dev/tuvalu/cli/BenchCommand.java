package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigRenderOptions;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalClusterOptions;
import dev.tuvalu.cli.local.TemporaryCluster;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.loadgen.BenchSettings;
import dev.tuvalu.loadgen.Benchmark;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.loadgen.report.BenchReport;
import dev.tuvalu.loadgen.report.PartialReport;
import dev.tuvalu.loadgen.report.ReportFiles;
import dev.tuvalu.loadgen.report.ReportPrinter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Runs an open-loop load and audits it. Without --dir or --url it uses a temporary local cluster.",
        showDefaultValues = true,
        sortOptions = false)
final class BenchCommand extends Subcommand {
    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--report", paramLabel = "FILE", description = "Receives the JSON report.")
    private @Nullable Path reportFile;

    @Mixin
    private final BenchOptions options = new BenchOptions();

    @Option(names = "--generator-index", paramLabel = "N", description = "This process's index among the generators.")
    private int generatorIndex;

    @Option(
            names = "--merge",
            paramLabel = "FILE",
            arity = "1..*",
            description = "Runs no load: merges and audits the partial reports of a run's generators.")
    private List<Path> partialReportFiles = new ArrayList<>();

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Connections to each node, which serves each on one thread. Without it: 8 divided by the"
                    + " generator count, and at least 2.")
    private @Nullable Integer connectionsPerNode;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "Sends the scoring load to that zone's replicas while they keep up.")
    private @Nullable String zone;

    @Option(names = "--skip-preload", description = "Skips the preload even if rows are missing.")
    private boolean skipPreload;

    @Option(
            names = "--print-config",
            description = "Runs no load: prints the configuration that a cluster needs for --schema.")
    private boolean printsConfig;

    @Option(names = "--trainers", paramLabel = "N", description = "The trainers of the temporary cluster.")
    private @Nullable Integer trainerCount;

    @Option(names = "--replicas", paramLabel = "N", description = "The replicas of the temporary cluster.")
    private @Nullable Integer replicaCount;

    @Mixin
    private final ConfigOptions config = new ConfigOptions();

    private final long startNanos = System.nanoTime();

    @Override
    public Integer call() throws IOException {
        if (!partialReportFiles.isEmpty()) {
            var partialReports = new ArrayList<PartialReport>();
            for (Path file : partialReportFiles) {
                partialReports.add(ReportFiles.readPartialReport(file));
            }
            return publishReport(BenchReport.mergeReports(partialReports));
        }
        BenchSettings settings = options.createSettings();
        if (printsConfig) {
            settings.schema().getConfig().lines().forEach(getOutput()::println);
            return ExitCode.OK;
        }
        checkArgument(
                settings.generatorCount() == 1 || (reportFile != null && cluster.isSpecified()),
                "--generator-count is %s, which requires --report and either --url or --dir",
                settings.generatorCount());
        if (reportFile != null) {
            // An unwritable path fails before the run, and an earlier report cannot be mistaken for this run's.
            Files.writeString(reportFile, "");
        }
        PartialReport partialReport = runOnSelectedCluster(settings);
        if (reportFile == null || settings.generatorCount() == 1) {
            return publishReport(BenchReport.mergeReports(List.of(partialReport)));
        }
        ReportFiles.writeReport(reportFile, partialReport);
        partialReport.auditFailures().forEach(getOutput()::println);
        printProgress("Wrote a partial report; \"tuvalu bench --merge\" completes the audit");
        return partialReport.auditFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private PartialReport runOnSelectedCluster(BenchSettings settings) throws IOException {
        var localOptions =
                new LocalClusterOptions(null, trainerCount, replicaCount, config.getFile(), config.getOverrides());
        if (cluster.isSpecified()) {
            checkArgument(
                    localOptions.equals(new LocalClusterOptions(null, null, null, null, List.of())),
                    "--trainers, --replicas, --config and --set cannot change the cluster that --dir or --url selects");
            return runGenerator(cluster.resolveEndpoint(), settings);
        }
        printProgress("Starting a temporary cluster");
        var overrides = new ArrayList<String>();
        ConfigFactory.parseString(settings.schema().getConfig())
                .entrySet()
                .forEach(entry ->
                        overrides.add(entry.getKey() + "=" + entry.getValue().render(ConfigRenderOptions.concise())));
        overrides.addAll(config.getOverrides());
        try (TemporaryCluster temporary = LocalCluster.startTemporaryCluster(
                new LocalClusterOptions(null, trainerCount, replicaCount, config.getFile(), overrides))) {
            return runGenerator(temporary.cluster().getEndpoint(), settings);
        }
    }

    private PartialReport runGenerator(ClusterEndpoint endpoint, BenchSettings settings) {
        // The first call of a process needs a longer timeout than the measured ones have.
        endpoint.openConnection().close();
        int connectionCount =
                Objects.requireNonNullElse(connectionsPerNode, Math.max(2, 8 / settings.generatorCount()));
        ClientSettings clientSettings = endpoint.createSettingsBuilder()
                .setConnectionsPerNode(connectionCount)
                .setZone(Objects.requireNonNullElse(zone, ""))
                .build();
        try (var connection = new GrpcConnection(endpoint.seedUrls(), clientSettings)) {
            return new Benchmark(connection, settings, generatorIndex, this::printProgress).runGenerator(skipPreload);
        }
    }

    private int publishReport(BenchReport report) throws IOException {
        ReportPrinter.printReport(report, getOutput());
        if (reportFile != null) {
            ReportFiles.writeReport(reportFile, report);
        }
        return report.auditPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void printProgress(String message) {
        getOutput()
                .printf(
                        "[%4d s] %s%n",
                        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), message);
    }
}
