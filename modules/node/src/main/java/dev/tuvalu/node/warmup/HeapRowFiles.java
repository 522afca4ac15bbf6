package dev.tuvalu.node.warmup;

import dev.tuvalu.core.storage.RowFiles;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;

/** The files of a warm-up's private tables, which must not touch the node's disk. Thread-safe. */
final class HeapRowFiles implements RowFiles {
    private final Map<String, ByteBuffer> contentsByName = new ConcurrentHashMap<>();

    /** Lists nothing, because no table may reuse or delete another one's file. */
    @Override
    public Map<String, Long> listFiles() {
        return Map.of();
    }

    @Override
    public void writeFile(String name, int pageCount, ObjIntConsumer<ByteBuffer> pageWriter) {
        ByteBuffer content = ByteBuffer.allocate(pageCount * PAGE_BYTES);
        for (int page = 0; page < pageCount; page++) {
            pageWriter.accept(slicePages(content, page, 1), page);
        }
        contentsByName.put(name, content);
    }

    @Override
    public List<ByteBuffer> readPages(List<PageRange> ranges) throws NoSuchFileException {
        List<ByteBuffer> buffers = new ArrayList<>();
        for (PageRange range : ranges) {
            ByteBuffer content = contentsByName.get(range.name());
            if (content == null) {
                throw new NoSuchFileException(range.name());
            }
            buffers.add(slicePages(content, range.firstPage(), range.pageCount()));
        }
        return buffers;
    }

    @Override
    public void deleteFile(String name) {
        contentsByName.remove(name);
    }

    void clearFiles() {
        contentsByName.clear();
    }

    private static ByteBuffer slicePages(ByteBuffer content, int firstPage, int pageCount) {
        return content.slice(firstPage * PAGE_BYTES, pageCount * PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }
}
