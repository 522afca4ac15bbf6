package dev.tuvalu.dataset;

import com.google.common.collect.Iterators;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.io.IOUtils;

/**
 * An external merge sort by timestamp and then by row number. Input that fits the buffer uses no file, and sorted input
 * forms a single run.
 */
final class EventSorter implements Closeable {
    private static final Comparator<Event> TIME_ORDER = (left, right) -> left.getTimestamp() == right.getTimestamp()
            ? Long.compare(left.getRowNumber(), right.getRowNumber())
            : Double.compare(left.getTimestamp(), right.getTimestamp());
    private static final int BUFFER_BYTES = 16 << 20;
    private static final int MERGE_FAN_IN = 128;

    private final Path directory;
    private final int bufferLimitBytes;
    private final int mergeFanIn;
    private final List<Event> buffer = new ArrayList<>();
    /** In order of non-increasing merge level, with fewer than {@code mergeFanIn} runs per level. */
    private final List<SortedRun> runs = new ArrayList<>();

    private long bufferBytes;

    /** Uses the directory in {@code TMPDIR}, which the JVM itself ignores. */
    EventSorter() {
        this(
                Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"))),
                BUFFER_BYTES,
                MERGE_FAN_IN);
    }

    EventSorter(Path directory, int bufferLimitBytes, int mergeFanIn) {
        this.directory = directory;
        this.bufferLimitBytes = bufferLimitBytes;
        this.mergeFanIn = mergeFanIn;
    }

    /** Events must arrive in order of their row numbers. */
    void addEvent(Event event) throws IOException {
        buffer.add(event);
        bufferBytes += event.estimateHeapBytes();
        if (bufferBytes >= bufferLimitBytes) {
            try {
                spillBuffer();
            } catch (IOException error) {
                throw new IOException(
                        "cannot write sorted events to %s (%s); set TMPDIR to a writable directory with free space"
                                .formatted(directory, error.getMessage()),
                        error);
            }
        }
    }

    /** Returns all events in order, and invalidates the previous iterator. */
    Iterator<Event> readEvents() throws IOException {
        buffer.sort(TIME_ORDER);
        List<Iterator<Event>> sources = openRuns(runs);
        sources.add(buffer.iterator());
        return Iterators.mergeSorted(sources, TIME_ORDER);
    }

    @Override
    public void close() throws IOException {
        closeRuns(runs);
    }

    private void spillBuffer() throws IOException {
        buffer.sort(TIME_ORDER);
        if (runs.isEmpty() || buffer.getFirst().getTimestamp() < runs.getLast().getLastTimestamp()) {
            runs.add(new SortedRun(directory, 0));
        }
        runs.getLast().appendEvents(buffer.iterator());
        buffer.clear();
        bufferBytes = 0;
        while (runs.size() >= mergeFanIn
                && runs.get(runs.size() - mergeFanIn).getMergeLevel()
                        == runs.getLast().getMergeLevel()) {
            mergeLastRuns();
        }
    }

    private void mergeLastRuns() throws IOException {
        var merged = new SortedRun(directory, runs.getLast().getMergeLevel() + 1);
        runs.add(merged);
        List<SortedRun> sources = runs.subList(runs.size() - 1 - mergeFanIn, runs.size() - 1);
        merged.appendEvents(Iterators.mergeSorted(openRuns(sources), TIME_ORDER));
        closeRuns(sources);
    }

    private static List<Iterator<Event>> openRuns(List<SortedRun> runs) throws IOException {
        List<Iterator<Event>> iterators = new ArrayList<>();
        for (SortedRun run : runs) {
            iterators.add(run.readEvents());
        }
        return iterators;
    }

    private static void closeRuns(List<SortedRun> runs) throws IOException {
        IOUtils.close(runs.toArray(Closeable[]::new));
        runs.clear();
    }
}
