package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.EmbeddingReader;
import dev.tuvalu.dataset.EmbeddingWriter;
import dev.tuvalu.dataset.snapshot.RowImporter;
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
    @Parameters(paramLabel = "FILE", description = "The input, whose name ends in .csv or .jsonl.")
    private Path file = Path.of("");

    @Option(names = "--feature", paramLabel = "NAME", required = true, description = "Such as clip.")
    private String featureName = "";

    @Option(names = "--allow-eviction", description = "At the row capacity, lets each new row evict an idle one.")
    private boolean allowEviction;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException {
        EmbeddingWriter.Format format = EmbeddingWriter.selectFormat(file);
        checkArgument(
                Files.isRegularFile(file.toRealPath()),
                "%s: expected a regular file, because it is read repeatedly",
                file);
        try (var model = new RemoteModel(cluster.resolveEndpoint(), timeout.getTimeout())) {
            Schema schema = Schema.fromConfig(model.readModelConfig());
            int feature = schema.findFeature(featureName);
            checkArgument(
                    feature >= 0,
                    "--feature is \"%s\"; expected one of %s",
                    featureName,
                    schema.features().stream().map(Schema.Feature::name).toList());
            RowImporter.Result result = new RowImporter(
                            model,
                            featureName,
                            consumer -> EmbeddingReader.readFile(file, format, schema, feature, consumer))
                    .importRows(allowEviction);
            getOutput()
                    .printf(
                            "%d rows of %s are imported, and visible on every ready replica.%n",
                            result.importedCount(), featureName);
            if (allowEviction) {
                getOutput().printf("%d rows were evicted.%n", result.evictedCount());
            }
        }
        return ExitCode.OK;
    }
}
