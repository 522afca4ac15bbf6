package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.embedding.EmbeddingReader;
import dev.tuvalu.snapshot.RowImporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "import", description = "Sets one feature's rows from files with the columns of \"tuvalu export\".")
final class ImportCommand extends Subcommand {
    @Mixin
    private final FileOptions input = new FileOptions();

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
        List<Path> files = input.listFiles();
        for (Path file : files) {
            checkArgument(
                    InputFiles.isRegularFile(file), "%s: expected a regular file, because it is read repeatedly", file);
        }
        Set<String> printedNotices = new HashSet<>();
        try (var model = new RemoteModel(cluster.resolveEndpoint(), timeout.getTimeout())) {
            Schema schema = Schema.fromConfig(model.readModelConfig());
            int feature = schema.findFeature(featureName);
            checkArgument(
                    feature >= 0,
                    "--feature is \"%s\"; expected one of %s",
                    featureName,
                    schema.features().stream().map(Schema.Feature::name).toList());
            RowImporter.Result result = new RowImporter(model, featureName, consumer -> {
                        EmbeddingReader.Summary summary = EmbeddingReader.readFiles(
                                files,
                                input.createInputOptions(InputOptions.Events.DEFAULTS),
                                schema,
                                feature,
                                consumer);
                        summary.notices().stream().filter(printedNotices::add).forEach(input::printNotice);
                        return summary.rowCount();
                    })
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
