package dev.tuvalu.cli;

import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.TimestampUnit;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The arguments and options that select and describe event files. */
final class EventFileOptions extends FileOptions {
    @Option(
            names = "--timestamp-unit",
            paramLabel = "s|ms|us|ns",
            description = "The unit of numeric timestamps. Default: the one in which they are Unix times.")
    private @Nullable TimestampUnit timestampUnit;

    @Option(
            names = "--action",
            paramLabel = "NAME",
            description = "The action of each row that has no action and no label.")
    private @Nullable String defaultAction;

    @Option(names = "--truncate-lists", description = "Keeps the last max_ids IDs of a longer list.")
    private boolean truncateLists;

    /** Reads the result of {@link #listFiles}, and prints the notices to standard error. */
    SortedEvents loadEvents(List<Path> files, EventSchema schema) throws IOException {
        SortedEvents history = SortedEvents.loadFiles(
                files,
                schema,
                createInputOptions(new InputOptions.Events(timestampUnit, defaultAction, truncateLists)));
        history.getSummary().notices().forEach(this::printNotice);
        return history;
    }
}
