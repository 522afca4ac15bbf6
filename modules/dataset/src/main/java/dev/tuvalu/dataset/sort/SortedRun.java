package dev.tuvalu.dataset.sort;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.tuvalu.dataset.Event;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Events in time order in a temporary file, which is unlinked when opened, so a killed process leaves nothing. */
final class SortedRun implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final FileChannel channel;
    private final int mergeLevel;
    private long eventCount;
    private @Nullable Event lastEvent;

    /** @param mergeLevel the number of merges that the events have been through */
    SortedRun(Path directory, int mergeLevel) throws IOException {
        this.channel =
                FileChannel.open(Files.createTempFile(directory, "tuvalu-sort", null), READ, WRITE, DELETE_ON_CLOSE);
        this.mergeLevel = mergeLevel;
    }

    int getMergeLevel() {
        return mergeLevel;
    }

    /** Requires that the run has an event. */
    Event getLastEvent() {
        return Objects.requireNonNull(lastEvent);
    }

    /** Appends sorted events, none of which precedes {@link #getLastEvent}. */
    void appendEvents(Iterator<Event> events) throws IOException {
        var output =
                CodedOutputStream.newInstance(Channels.newOutputStream(channel.position(channel.size())), BUFFER_BYTES);
        while (events.hasNext()) {
            Event event = events.next();
            event.writeEvent(output);
            lastEvent = event;
            eventCount++;
        }
        output.flush();
    }

    /** Starts at the first event, which invalidates the previous iterator. */
    Iterator<Event> readEvents() throws IOException {
        var input = CodedInputStream.newInstance(Channels.newInputStream(channel.position(0)), BUFFER_BYTES);
        return new AbstractIterator<>() {
            private long remainingCount = eventCount;

            @Override
            protected @Nullable Event computeNext() {
                try {
                    // The stream otherwise fails after 2 GiB.
                    input.resetSizeCounter();
                    return remainingCount-- > 0 ? Event.readEvent(input) : endOfData();
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
            }
        };
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
