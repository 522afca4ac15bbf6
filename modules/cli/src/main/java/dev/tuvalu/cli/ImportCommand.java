package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.EmbeddingReader;
import dev.tuvalu.dataset.EmbeddingWriter;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Sets one feature's rows from a file in the format of \"tuvalu export\".")
final class ImportCommand extends Subcommand {
    /** Keeps the order of the file, so that the last line of a repeated ID takes effect. */
    private static final int OPERATIONS_PER_ROUND = 1;

    @Parameters(paramLabel = "FILE", description = "The input, whose name ends in .csv or .jsonl.")
    private Path file = Path.of("");

    @Option(names = "--feature", paramLabel = "NAME", required = true, description = "Such as clip.")
    private String featureName = "";

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException {
        EmbeddingWriter.Format format = EmbeddingWriter.selectFormat(file);
        checkArgument(
                Files.isRegularFile(file.toRealPath()), "%s: expected a regular file, because it is read twice", file);
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection()) {
            Schema schema = Schema.fromConfig(new ModelReader(connection, timeout.getTimeout()).readModelConfig());
            int feature = schema.findFeature(featureName);
            checkArgument(
                    feature >= 0,
                    "--feature is \"%s\"; expected one of %s",
                    featureName,
                    schema.features().stream().map(Schema.Feature::name).toList());
            // The first pass only validates, so that an invalid file changes nothing.
            EmbeddingReader.readFile(file, format, schema, feature, _ -> {});
            var sender = new OperationSender(connection, timeout.getTimeout(), OPERATIONS_PER_ROUND);
            long rowCount = EmbeddingReader.readFile(file, format, schema, feature, sender::sendOperation);
            sender.waitUntilVisible();
            getOutput()
                    .printf("%d rows of %s are imported, and visible on every ready replica.%n", rowCount, featureName);
        }
        return ExitCode.OK;
    }
}
