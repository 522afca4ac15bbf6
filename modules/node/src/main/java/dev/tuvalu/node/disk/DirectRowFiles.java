package dev.tuvalu.node.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.io.MoreFiles;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.tuvalu.core.storage.RowFiles;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accesses files with direct I/O. Dormant rows have no locality, so the page cache would only take the tables' memory, and its
 * writeback would delay the reads.
 */
public final class DirectRowFiles implements RowFiles {
    static final OpenOption DIRECT = loadDirectOption();

    private static final Logger LOGGER = LoggerFactory.getLogger(DirectRowFiles.class);

    private static final ThreadLocal<ByteBuffer> BUFFERS =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect((MAX_READ_PAGES + 1) * PAGE_BYTES)
                    .alignedSlice(PAGE_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN));

    private final Path directory;
    private final LoadingCache<String, FileChannel> channels;

    public DirectRowFiles(Path directory) {
        this.directory = directory;
        this.channels = CacheBuilder.newBuilder()
                .concurrencyLevel(16)
                .maximumSize(ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                                .getMaxFileDescriptorCount()
                        / 2)
                .<String, FileChannel>removalListener(removal -> closeChannel(requireNonNull(removal.getValue())))
                .build(new CacheLoader<>() {
                    @Override
                    public FileChannel load(String name) throws IOException {
                        return FileChannel.open(directory.resolve(name), READ, DIRECT);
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
                while (buffer.hasRemaining()) {
                    channel.write(buffer);
                }
            }
        }
    }

    @Override
    public ByteBuffer readPages(String name, int firstPage, int pageCount) throws IOException {
        ByteBuffer buffer = BUFFERS.get().clear().limit(pageCount * PAGE_BYTES);
        while (buffer.hasRemaining()) {
            try {
                if (channels.get(name).read(buffer, (long) firstPage * PAGE_BYTES + buffer.position()) < 0) {
                    throw new EOFException(name + " ends before page " + (firstPage + pageCount));
                }
            } catch (ExecutionException error) {
                throw new IOException("Cannot open " + name + ": " + error.getCause(), error);
            } catch (ClosedChannelException error) {
                // Unless this thread is stopping, the cache has closed the channel to open another.
                if (Thread.currentThread().isInterrupted()) {
                    throw error;
                }
            }
        }
        return buffer.flip();
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
        channels.invalidate(name);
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

    private static void closeChannel(FileChannel channel) {
        try {
            channel.close();
        } catch (IOException error) {
            LOGGER.warn("Cannot close a file of dormant rows: {}", error.toString());
        }
    }
}
