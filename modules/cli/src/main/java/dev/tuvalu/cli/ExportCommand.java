package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Stopwatch;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.dataset.FileSync;
import dev.tuvalu.dataset.embedding.DormantRowSpool;
import dev.tuvalu.dataset.embedding.EmbeddingWriter;
import dev.tuvalu.dataset.embedding.ShardDownloader;
import dev.tuvalu.loadgen.audit.ShardCopies;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.memory.TableMemory;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Writes one feature's embeddings, each shard at one version.")
final class ExportCommand extends Subcommand {
    @Parameters(paramLabel = "FILE", description = "The output, whose name ends in .csv or .jsonl.")
    private Path file = Path.of("");

    @Option(names = "--feature", paramLabel = "NAME", required = true, description = "Such as clip.")
    private String featureName = "";

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to retry without progress. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 300;

    @Override
    public Integer call() throws IOException {
        EmbeddingWriter.Format format = EmbeddingWriter.selectFormat(file);
        Path partialFile = SecretFiles.createPrivateSibling(file);
        partialFile.toFile().deleteOnExit();
        long rowCount;
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection();
                Writer output = Files.newBufferedWriter(partialFile)) {
            Topology topology = connection.getTopology();
            int feature = findFeature(topology);
            var writer = new EmbeddingWriter(
                    output,
                    format,
                    feature,
                    topology.getFeatures(feature).getStringIds(),
                    topology.getDimension(),
                    topology.getObjectivesList());
            writeShards(connection, writer);
            rowCount = writer.getRowCount();
        }
        FileSync.syncPath(partialFile);
        Files.move(partialFile, file, ATOMIC_MOVE);
        getOutput().printf("%d rows of %s are in %s.%n", rowCount, featureName, file);
        return ExitCode.OK;
    }

    private int findFeature(Topology topology) {
        List<String> names = topology.getFeaturesList().stream()
                .map(Topology.Feature::getName)
                .toList();
        checkArgument(names.contains(featureName), "--feature is \"%s\"; expected one of %s", featureName, names);
        String table = topology.getFeatures(names.indexOf(featureName)).getTable();
        return names.indexOf(table.isEmpty() ? featureName : table);
    }

    private void writeShards(GrpcConnection connection, EmbeddingWriter writer) throws IOException {
        try (var memory = new TableMemory();
                var dormantRows = new DormantRowSpool(SecretFiles.createPrivateSibling(file))) {
            var downloader = new ShardDownloader(connection.getTopology(), memory, dormantRows);
            for (int shard = 0; shard < downloader.topology().getShardCount(); shard++) {
                try (ShardTable table = downloadShard(connection, downloader, shard)) {
                    writer.writeShard(shard, table);
                    writer.writeDormantRows(shard, table, dormantRows);
                }
            }
        }
    }

    private ShardTable downloadShard(GrpcConnection connection, ShardDownloader downloader, int shard) {
        Stopwatch sinceProgress = Stopwatch.createStarted();
        var lastSegment = new AtomicInteger(-1);
        return Calls.retryUntilSuccess(Duration.ofSeconds(timeoutSeconds), sinceProgress, () -> {
            Topology.Node replica = selectReplica(connection, shard);
            return downloader.downloadShard(shard, request -> {
                var part = Calls.waitForResult(connection.exportShard(replica, request));
                // Each attempt starts at the first segment, and attempts that always fail at the same one must end.
                if (request.getFirstSegment() > lastSegment.get()) {
                    lastSegment.set(request.getFirstSegment());
                    sinceProgress.reset().start();
                }
                return part;
            });
        });
    }

    /** Only the state "serving" proves that a copy is within {@code serving.max_lag} of its owner. */
    private static Topology.Node selectReplica(GrpcConnection connection, int shard) {
        List<ShardCopies.Copy> copies = ShardCopies.fetchCopies(connection).byShard().get(shard).stream()
                .filter(copy -> copy.status().getState().equals("serving")
                        && !copy.node().getScorer())
                .toList();
        Calls.checkAvailable(!copies.isEmpty(), "No replica serves shard %d", shard);
        return copies.get(ThreadLocalRandom.current().nextInt(copies.size())).node();
    }
}
