package dev.tuvalu.testkit;

import com.google.common.collect.Maps;
import dev.tuvalu.core.storage.RowFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;

/** A directory in memory, which outlasts its node's processes. Thread-safe. */
public final class SimulatedRowFiles implements RowFiles {
    private final NavigableMap<String, byte[]> contentsByName = new ConcurrentSkipListMap<>();
    private final LongAdder readPageCount = new LongAdder();
    private volatile boolean isFull;

    @Override
    public Map<String, Long> listFiles() {
        return new TreeMap<>(Maps.transformValues(contentsByName, content -> (long) content.length));
    }

    @Override
    public void writeFile(String name, int pageCount, ObjIntConsumer<ByteBuffer> pageWriter) throws IOException {
        if (isFull) {
            contentsByName.put(name, new byte[0]);
            throw new IOException("No space left on device");
        }
        var content = new byte[pageCount * PAGE_BYTES];
        for (int page = 0; page < pageCount; page++) {
            pageWriter.accept(slicePages(content, page, 1), page);
        }
        contentsByName.put(name, content);
    }

    @Override
    public List<ByteBuffer> readPages(List<PageRange> ranges) throws IOException {
        List<ByteBuffer> buffers = new ArrayList<>();
        for (PageRange range : ranges) {
            byte[] content = contentsByName.get(range.name());
            if (content == null || content.length < (range.firstPage() + range.pageCount()) * PAGE_BYTES) {
                throw new IOException(range.name() + " is missing or too short");
            }
            buffers.add(slicePages(content, range.firstPage(), range.pageCount()));
            readPageCount.add(range.pageCount());
        }
        return buffers;
    }

    @Override
    public void deleteFile(String name) {
        contentsByName.remove(name);
    }

    /** Returns the files themselves, for a test to examine or damage. */
    public NavigableMap<String, byte[]> getContents() {
        return contentsByName;
    }

    public long getReadPageCount() {
        return readPageCount.sum();
    }

    public void setFull(boolean full) {
        isFull = full;
    }

    private static ByteBuffer slicePages(byte[] content, int firstPage, int pageCount) {
        return ByteBuffer.wrap(content)
                .slice(firstPage * PAGE_BYTES, pageCount * PAGE_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
