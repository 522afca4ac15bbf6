package dev.tuvalu.dataset.sort;

import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.Progress;
import dev.tuvalu.dataset.ReadAheadIterator;
import dev.tuvalu.dataset.TimestampUnit;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The validated events of a list of files, in time order. Events with equal timestamps, and events of an input without
 * timestamps, are in input order. The files are read once; the events are held in temporary files until it is closed.
 */
public final class SortedEvents implements Closeable {
    private final EventSchema schema;
    private final EventSorter sorter;
    private final Summary summary;

    /**
     * The properties of the whole input.
     *
     * @param lateCount the number of those events that are late
     * @param durationMillis from the first timestamp to the last; 0 without timestamps
     * @param timestampUnit null if the events have no timestamps
     * @param notices what was omitted from the input or assumed about it, which the user must be shown
     */
    public record Summary(
            long eventCount,
            long lateCount,
            long skippedCount,
            long durationMillis,
            @Nullable TimestampUnit timestampUnit,
            List<String> notices) {}

    @FunctionalInterface
    public interface EventConsumer {
        void acceptEvent(Event event) throws IOException;
    }

    private SortedEvents(EventSchema schema, EventSorter sorter, Summary summary) {
        this.schema = schema;
        this.sorter = sorter;
        this.summary = summary;
    }

    /** Reads and validates {@code files}, the result of {@code InputFiles.listFiles}. */
    public static SortedEvents loadFiles(List<Path> files, EventSchema schema, InputOptions options)
            throws IOException {
        var sorter = new EventSorter();
        try {
            return new SortedEvents(schema, sorter, new EventLoader(schema, options, sorter).loadFiles(files));
        } catch (IOException | RuntimeException error) {
            sorter.close();
            throw error;
        }
    }

    public EventSchema getSchema() {
        return schema;
    }

    public Summary getSummary() {
        return summary;
    }

    /** Requires that the events have timestamps. */
    public long getTimestampMillis(Event event) {
        return Objects.requireNonNull(summary.timestampUnit())
                .convertToMillis(event.getTimestamp().rounded());
    }

    /** Requires that the events have timestamps. */
    public long getTimestampMicros(Event event) {
        return Objects.requireNonNull(summary.timestampUnit())
                .convertToMicros(event.getTimestamp().rounded());
    }

    /** Requires that the events have timestamps. Unlike the rounded values, it is equal in every notation. */
    public long getTimestampNanos(Event event) {
        return Objects.requireNonNull(summary.timestampUnit()).convertToNanos(event.getTimestamp());
    }

    /** Returns the mean events per second between the first timestamp and the last. Requires that the events have timestamps. */
    public double computeEventRate() {
        return 1000.0 * summary.eventCount() / (summary.durationMillis() + 1.0);
    }

    /** Makes one pass. On a terminal, a progress bar labeled {@code taskName} follows it. */
    public void forEachEvent(String taskName, EventConsumer consumer) throws IOException {
        forEachRow(taskName, row -> {
            if (!row.getOutcome().hasUnknownAction()) {
                consumer.acceptEvent(row);
            }
        });
    }

    /** Also passes the rows that were skipped only for their action, so the sequence does not depend on the schema's actions. */
    public void forEachRow(String taskName, EventConsumer consumer) throws IOException {
        try (var progress = new Progress(taskName, summary.eventCount(), "", 1);
                var rows = new ReadAheadIterator<>(sorter.readEvents(), Event::estimateHeapBytes)) {
            while (rows.hasNext()) {
                Event row = Objects.requireNonNull(rows.next());
                // Whether an event without a timestamp is invalid was unknown when it entered the sorter.
                if (row.hasTimestamp() == (summary.timestampUnit() != null)) {
                    consumer.acceptEvent(row);
                    progress.addCount(row.getOutcome().hasUnknownAction() ? 0 : 1);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        sorter.close();
    }
}
