package dev.tuvalu.cli;

import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The arguments and options that select and describe input files of any kind. */
class FileOptions {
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
            description =
                    "The file's column for a field; repeatable. For events, \"timestamp_ms=\" ignores timestamps, \"weight=\" weights, and \"skip=\" skip flags.")
    private Map<String, String> columnNames = new LinkedHashMap<>();

    @Option(
            names = "--header",
            paramLabel = "NAME",
            split = ",",
            description = "The columns of delimited files that have no header.")
    private List<String> header = new ArrayList<>();

    @Option(names = "--null", paramLabel = "TEXT", description = "A text that stands for a missing value; repeatable.")
    private List<String> nullTexts = new ArrayList<>();

    @Option(
            names = "--list-separator",
            paramLabel = "CHARACTER",
            description = "Separates the elements of a list. Default: spaces.")
    private @Nullable Character listSeparator;

    @Option(names = "--verbatim-ids", description = "Accepts string IDs such as NA, 1.0 or a,b.")
    private boolean verbatimIds;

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

    InputOptions createInputOptions(InputOptions.Events events) {
        return new InputOptions(
                columnNames,
                header,
                !noQuoting,
                skipInvalid,
                new InputOptions.Values(Set.copyOf(nullTexts), listSeparator, verbatimIds),
                events);
    }

    void printNotice(String notice) {
        command.commandLine().getErr().printf("%s: note: %s%n", command.qualifiedName(), notice);
    }
}
