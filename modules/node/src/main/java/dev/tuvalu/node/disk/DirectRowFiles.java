package dev.tuvalu.node.disk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.io.MoreFiles;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.tuvalu.core.storage.RowFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.ObjIntConsumer;

/**
 * Accesses files with direct I/O. Dormant rows have no locality, so the page cache would only take the tables' memory, and its
 * writeback would delay the reads.
 */
public final class DirectRowFiles implements RowFiles {
    static final OpenOption DIRECT = loadDirectOption();

    /** O_RDONLY, O_CLOEXEC and O_DIRECT. */
    private static final int READ_FLAGS = 0x80000 | (SystemCall.IS_X86 ? 0x4000 : 0x10000);

    private static final int AT_FDCWD = -100;

    private static final ThreadLocal<ByteBuffer> BUFFERS =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect((MAX_READ_PAGES + 1) * PAGE_BYTES)
                    .alignedSlice(PAGE_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN));

    /** Keeps a disk near its bandwidth, while a page read or a log's sync waits for only a few megabytes of a merge. */
    private static final int MAX_BULK_CALLS = 2;

    private final Path directory;

    /** Reads and writes have their own permits, so that an export does not wait for a hung write. */
    private final Semaphore bulkReadPermits = new Semaphore(MAX_BULK_CALLS, /* fair= */ true);

    private final Semaphore writePermits = new Semaphore(MAX_BULK_CALLS, /* fair= */ true);
    private final LoadingCache<String, Integer> descriptors;

    /** Shared from the lookup of a descriptor until its read is submitted, so that its number cannot be reused meanwhile. */
    private final ReadWriteLock descriptorLock = new ReentrantReadWriteLock();

    private final Queue<Integer> removedDescriptors = new ConcurrentLinkedQueue<>();
    private final Queue<AsyncReads> idleContexts = new ConcurrentLinkedQueue<>();

    public DirectRowFiles(Path directory) {
        this.directory = directory;
        this.descriptors = CacheBuilder.newBuilder()
                .concurrencyLevel(16)
                .maximumSize(ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                                .getMaxFileDescriptorCount()
                        / 2)
                .<String, Integer>removalListener(removal -> removedDescriptors.add(requireNonNull(removal.getValue())))
                .build(new CacheLoader<>() {
                    @Override
                    public Integer load(String name) throws IOException {
                        return openDescriptor(directory.resolve(name));
                    }
                });
    }

    @Override
    public Map<String, Long> listFiles() throws IOException {
        Map<String, Long> sizes = new HashMap<>();
        for (Path file : MoreFiles.listFiles(directory)) {
            // Unlike Files.size, this tolerates a concurrent deletion.
            sizes.put(file.getFileName().toString(), file.toFile().length());
        }
        return sizes;
    }

    /** Does not sync, because a file that a power loss has torn fails its checksums and is fetched again. */
    @Override
    public void writeFile(String name, int pageCount, ObjIntConsumer<ByteBuffer> pageWriter) throws IOException {
        try (var channel = FileChannel.open(
                directory.resolve(name),
                Set.of(CREATE_NEW, WRITE, DIRECT),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            for (int start = 0; start < pageCount; start += MAX_READ_PAGES) {
                int count = Math.min(MAX_READ_PAGES, pageCount - start);
                ByteBuffer buffer = BUFFERS.get().clear().limit(count * PAGE_BYTES);
                MemorySegment.ofBuffer(buffer).fill((byte) 0);
                for (int index = 0; index < count; index++) {
                    pageWriter.accept(
                            buffer.slice(index * PAGE_BYTES, PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN), start + index);
                }
                writeBuffer(channel, buffer);
            }
        }
    }

    @Override
    public List<ByteBuffer> readPages(List<PageRange> ranges) throws IOException {
        checkArgument(!ranges.isEmpty(), "ranges is empty");
        if (ranges.getFirst().pageCount() <= MAX_READ_RANGES) {
            return readRanges(ranges);
        }
        bulkReadPermits.acquireUninterruptibly();
        try {
            return readRanges(ranges);
        } finally {
            bulkReadPermits.release();
        }
    }

    private void writeBuffer(FileChannel channel, ByteBuffer buffer) throws IOException {
        writePermits.acquireUninterruptibly();
        try {
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
        } finally {
            writePermits.release();
        }
    }

    private List<ByteBuffer> readRanges(List<PageRange> ranges) throws IOException {
        AsyncReads idleContext = idleContexts.poll();
        AsyncReads reads = idleContext == null ? new AsyncReads() : idleContext;
        try {
            List<ByteBuffer> buffers = submitReads(reads, ranges);
            reads.awaitReads();
            return buffers;
        } catch (ExecutionException | IOException error) {
            throw new IOException(
                    "Cannot read %s: %s"
                            .formatted(ranges, Throwables.getRootCause(error).getMessage()),
                    error);
        } finally {
            idleContexts.add(reads);
            closeRemovedDescriptors();
        }
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
        // The cache does not invalidate a descriptor that is still being opened.
        awaitLookups();
        descriptors.invalidate(name);
        closeRemovedDescriptors();
    }

    private List<ByteBuffer> submitReads(AsyncReads reads, List<PageRange> ranges) throws ExecutionException {
        List<ByteBuffer> buffers = new ArrayList<>(ranges.size());
        ByteBuffer memory = BUFFERS.get().clear();
        descriptorLock.readLock().lock();
        try {
            int offset = 0;
            for (PageRange range : ranges) {
                ByteBuffer buffer =
                        memory.slice(offset, range.pageCount() * PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
                reads.setRead(
                        buffers.size(), descriptors.get(range.name()), (long) range.firstPage() * PAGE_BYTES, buffer);
                buffers.add(buffer);
                offset += buffer.capacity();
            }
            reads.submitReads();
            return buffers;
        } finally {
            descriptorLock.readLock().unlock();
        }
    }

    private void closeRemovedDescriptors() {
        for (Integer descriptor = removedDescriptors.poll();
                descriptor != null;
                descriptor = removedDescriptors.poll()) {
            awaitLookups();
            SystemCall.CLOSE.invokeCall(descriptor);
        }
    }

    /** Waits for the earlier lookups without excluding later ones, because closing a deleted file can take milliseconds. */
    @SuppressWarnings("LockNotBeforeTry") // Nothing runs under the lock.
    private void awaitLookups() {
        descriptorLock.writeLock().lock();
        descriptorLock.writeLock().unlock();
    }

    private static int openDescriptor(Path file) throws IOException {
        try (var arena = Arena.ofConfined()) {
            long result = SystemCall.OPENAT.invokeCall(
                    AT_FDCWD, arena.allocateFrom(file.toString()).address(), READ_FLAGS);
            if (result < 0) {
                throw new IOException("Opening %s failed with errno %d".formatted(file, -result));
            }
            return (int) result;
        }
    }

    /** The JDK exports this option, but javac has a warning for its name that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("The JVM lacks the module jdk.unsupported", error);
        }
    }
}
