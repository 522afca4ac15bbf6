package dev.tuvalu.table.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.stream.LongStream;

/** One allocation from the C library. Unlike an arena's, its memory is not touched before it is used. */
record Slab(long address, long sizeBytes) {
    static final long MIN_SIZE_BYTES = 64 << 10;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MADV_COLLAPSE = 25;
    private static final MethodHandle ALIGNED_ALLOC =
            linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    /** Allocates {@code sizeBytes}, a power of two of at least {@link #MIN_SIZE_BYTES}, with undefined contents. */
    static Slab allocateSlab(long sizeBytes) {
        boolean huge = sizeBytes >= HUGE_PAGE_BYTES;
        long address = (long) callFunction(ALIGNED_ALLOC, huge ? HUGE_PAGE_BYTES : MIN_SIZE_BYTES, sizeBytes);
        if (address == 0) {
            throw new TuvaluException(
                    ErrorCode.TOO_LARGE, "aligned_alloc failed for sizeBytes=%d of table memory".formatted(sizeBytes));
        }
        if (huge) {
            // The result is ignored: without transparent huge pages the table is slower, but correct.
            callFunction(MADVISE, address, sizeBytes, MADV_HUGEPAGE);
        }
        return new Slab(address, sizeBytes);
    }

    /**
     * Faults the pages in on several threads, without changing their contents, and returns the size of those that the
     * kernel confirms as huge. Populating needs Linux 5.14, and confirming needs 6.1.
     */
    long populatePages() {
        return LongStream.range(0, sizeBytes / HUGE_PAGE_BYTES)
                        .parallel()
                        .filter(page -> populateHugePage(address + page * HUGE_PAGE_BYTES))
                        .count()
                * HUGE_PAGE_BYTES;
    }

    /** Returns the physical memory to the operating system. The addresses stay readable. */
    void discardContents() {
        callFunction(MADVISE, address, sizeBytes, MADV_DONTNEED);
    }

    void freeMemory() {
        callFunction(FREE, address);
    }

    /** Collapsing obtains a huge page where the fault did not, also when transparent huge pages are set to never. */
    private static boolean populateHugePage(long pageAddress) {
        callFunction(MADVISE, pageAddress, HUGE_PAGE_BYTES, MADV_POPULATE_WRITE);
        return (int) callFunction(MADVISE, pageAddress, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0;
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable failure) {
            throw new IllegalStateException("A C library call failed: " + function, failure);
        }
    }
}
