package dev.tuvalu.cli;

import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.SortedEvents;
import dev.tuvalu.dataset.TimestampUnit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The arguments and options that select and describe event files. */
final class EventFileOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "CSV, TSV or JSON, optionally compressed, Parquet, or a directory of such files.")
    private List<Path> paths = new ArrayList<>();

    @Option(
            names = "--column",
            paramLabel = "FIELD=NAME",
            description = "The file's column for a feature, an objective, action, weight or timestamp_ms; repeatable."
                    + " \"timestamp_ms=\" ignores timestamps, and \"weight=\" weights.")
    private Map<String, String> columnNames = new LinkedHashMap<>();

    @Option(
            names = "--header",
            paramLabel = "NAME",
            split = ",",
            description = "The columns of delimited files that have no header.")
    private List<String> header = new ArrayList<>();

    @Option(
            names = "--timestamp-unit",
            paramLabel = "s|ms|us|ns",
            description = "The unit of numeric timestamps. Default: the one in which they are Unix times.")
    private @Nullable TimestampUnit timestampUnit;

    @Option(names = "--no-quoting", description = "Reads a double quote in delimited text as an ordinary character.")
    private boolean noQuoting;

    @Option(names = "--skip-invalid", description = "Skips invalid rows, and reports their number.")
    private boolean skipInvalid;

    boolean skipsInvalidRows() {
        return skipInvalid;
    }

    List<Path> listFiles() throws IOException {
        return InputFiles.listFiles(paths);
    }

    /** Reads the result of {@link #listFiles}, and prints the notices to standard error. */
    SortedEvents loadEvents(List<Path> files, EventSchema schema) throws IOException {
        SortedEvents history = SortedEvents.loadFiles(
                files, schema, new InputOptions(columnNames, header, !noQuoting, skipInvalid, timestampUnit));
        history.getSummary().notices().forEach(this::printNotice);
        return history;
    }

    void printNotice(String notice) {
        command.commandLine().getErr().printf("%s: note: %s%n", command.qualifiedName(), notice);
    }
}
