package dev.tuvalu.core.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** The directory of one node's dormant rows. Every call blocks. Thread-safe. */
public interface RowFiles {
    /** Offsets and sizes are multiples of this. */
    int PAGE_BYTES = 4096;

    /** The pages of all ranges of one call. */
    int MAX_READ_PAGES = 256;

    int MAX_READ_RANGES = 32;

    /** Consecutive pages of one file. */
    record PageRange(String name, int firstPage, int pageCount) {}

    /** Returns the size of each file by its name. */
    Map<String, Long> listFiles() throws IOException;

    /** Creates a file. {@code pageWriter} fills one zeroed, little-endian page at a time, in order. */
    void writeFile(String name, int pageCount, ObjIntConsumer<ByteBuffer> pageWriter) throws IOException;

    /** Reads the ranges concurrently. Returns a little-endian buffer for each, valid until the calling thread's next call. */
    List<ByteBuffer> readPages(List<PageRange> ranges) throws IOException;

    void deleteFile(String name) throws IOException;
}
