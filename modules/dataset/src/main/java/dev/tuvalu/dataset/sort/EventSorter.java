package dev.tuvalu.dataset.sort;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.dataset.Event;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.commons.io.IOUtils;

/**
 * An external merge sort of events. Input that fits the buffer uses no file, and sorted input
 * forms a single run. A second thread sorts and writes one full buffer while the caller fills the next; it owns
 * {@code runs} until {@link #waitForSpill} returns.
 */
final class EventSorter implements Closeable {
    private static final Comparator<Event> TIME_ORDER = (left, right) -> {
        int comparison = left.getTimestamp().compareTo(right.getTimestamp());
        return comparison != 0 ? comparison : Long.compare(left.getRowNumber(), right.getRowNumber());
    };

    private static final int BUFFER_BYTES = 16 << 20;
    private static final int MERGE_FAN_IN = 128;

    private final Path directory;
    private final int bufferLimitBytes;
    private final int mergeFanIn;
    private final ExecutorService spillExecutor = Executors.newSingleThreadExecutor();
    /** In order of non-increasing merge level, with fewer than {@code mergeFanIn} runs per level. */
    private final List<SortedRun> runs = new ArrayList<>();

    private List<Event> buffer = new ArrayList<>();
    private long bufferBytes;
    private Future<?> pendingSpill = Futures.immediateVoidFuture();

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

    void addEvent(Event event) throws IOException {
        buffer.add(event);
        bufferBytes += event.estimateHeapBytes();
        if (bufferBytes >= bufferLimitBytes) {
            waitForSpill();
            List<Event> events = buffer;
            pendingSpill = spillExecutor.submit(() -> {
                spillEvents(events);
                return null;
            });
            buffer = new ArrayList<>(events.size());
            bufferBytes = 0;
        }
    }

    /** Sorts the last events and completes the files. No event may be added afterwards. */
    void finishInput() throws IOException {
        buffer.sort(TIME_ORDER);
        waitForSpill();
    }

    /** Returns all events in order, after {@link #finishInput}, and invalidates the previous iterator. */
    Iterator<Event> readEvents() throws IOException {
        List<Iterator<Event>> sources = openRuns(runs);
        sources.add(buffer.iterator());
        return Iterators.mergeSorted(sources, TIME_ORDER);
    }

    @Override
    public void close() throws IOException {
        spillExecutor.close();
        closeRuns(runs);
    }

    private void waitForSpill() throws IOException {
        try {
            Uninterruptibles.getUninterruptibly(pendingSpill);
        } catch (ExecutionException error) {
            throw new IOException(
                    "cannot write sorted events to %s (%s); set TMPDIR to a writable directory with free space"
                            .formatted(directory, error.getCause()),
                    error);
        }
    }

    private void spillEvents(List<Event> events) throws IOException {
        events.sort(TIME_ORDER);
        if (runs.isEmpty()
                || TIME_ORDER.compare(events.getFirst(), runs.getLast().getLastEvent()) < 0) {
            runs.add(new SortedRun(directory, 0));
        }
        runs.getLast().appendEvents(events.iterator());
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
