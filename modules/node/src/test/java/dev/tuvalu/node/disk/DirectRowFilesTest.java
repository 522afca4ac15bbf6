package dev.tuvalu.node.disk;

import static dev.tuvalu.core.storage.RowFiles.MAX_READ_PAGES;
import static dev.tuvalu.core.storage.RowFiles.MAX_READ_RANGES;
import static dev.tuvalu.core.storage.RowFiles.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import dev.tuvalu.core.storage.RowFiles.PageRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectRowFilesTest {
    @TempDir
    private Path directory;

    @Test
    void readsThePagesOfAPrivateFileUntilItIsDeleted() throws IOException {
        var files = new DirectRowFiles(directory);
        int pageCount = MAX_READ_PAGES + 2;
        files.writeFile("rows", pageCount, (page, index) -> page.putInt(index * Integer.BYTES, index));

        ByteBuffer pages = files.readPages(List.of(new PageRange("rows", MAX_READ_PAGES - 1, 3)))
                .getFirst();

        assertThat(pages.getInt((MAX_READ_PAGES - 1) * Integer.BYTES)).isEqualTo(MAX_READ_PAGES - 1);
        assertThat(pages.getInt(PAGE_BYTES + MAX_READ_PAGES * Integer.BYTES)).isEqualTo(MAX_READ_PAGES);
        assertThat(pages.getInt(2 * PAGE_BYTES + Integer.BYTES)).isZero();
        assertThat(files.listFiles()).isEqualTo(Map.of("rows", (long) pageCount * PAGE_BYTES));
        assertThat(Files.getPosixFilePermissions(directory.resolve("rows")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));

        files.deleteFile("rows");

        assertThatIOException().isThrownBy(() -> files.readPages(List.of(new PageRange("rows", 0, 1))));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, PAGE_BYTES, PAGE_BYTES + 100})
    void truncatedFileFailsWithAnIoException(int sizeBytes) throws IOException {
        Files.write(directory.resolve("rows"), new byte[sizeBytes]);

        assertThatIOException()
                .isThrownBy(() -> new DirectRowFiles(directory).readPages(List.of(new PageRange("rows", 0, 2))));
    }

    @Test
    void readsRangesOfSeveralFilesInOrderAfterAFailedRead() throws IOException {
        var files = new DirectRowFiles(directory);
        List<PageRange> ranges = new ArrayList<>();
        for (int file : IntStream.range(0, MAX_READ_RANGES).toArray()) {
            files.writeFile(
                    "rows-" + file, 3, (page, index) -> page.putInt(0, file).putInt(Integer.BYTES, index));
            ranges.add(new PageRange("rows-" + file, file % 3, 1));
        }
        assertThatIOException()
                .isThrownBy(() -> files.readPages(List.of(ranges.getLast(), new PageRange("rows-0", 3, 1))))
                .withMessageContaining("too short");

        List<ByteBuffer> pages = files.readPages(ranges);

        assertThat(pages)
                .extracting(page -> new PageRange(
                        "rows-" + page.getInt(0), page.getInt(Integer.BYTES), page.remaining() / PAGE_BYTES))
                .isEqualTo(ranges);
    }

    @Test
    void deletedFileIsClosed() throws IOException {
        var files = new DirectRowFiles(directory);
        files.writeFile("rows", 1, (_, _) -> {});
        files.readPages(List.of(new PageRange("rows", 0, 1)));
        assertThat(countOpenFiles()).isOne();

        files.deleteFile("rows");

        assertThat(countOpenFiles()).isZero();
    }

    @Test
    void fileThatIsDeletedDuringItsFirstReadIsClosed() throws Exception {
        var files = new DirectRowFiles(directory);
        var barrier = new CyclicBarrier(2);
        try (var reader = Executors.newSingleThreadExecutor()) {
            for (int index = 0; index < 2000; index++) {
                String name = "rows-" + index;
                Files.createFile(directory.resolve(name));
                Future<?> read = reader.submit(() -> {
                    barrier.await();
                    return assertThatIOException()
                            .isThrownBy(() -> files.readPages(List.of(new PageRange(name, 0, 1))));
                });
                barrier.await();
                files.deleteFile(name);
                read.get();
            }
        }

        assertThat(countOpenFiles()).isZero();
    }

    private int countOpenFiles() throws IOException {
        int count = 0;
        for (Path descriptor : MoreFiles.listFiles(Path.of("/proc/self/fd"))) {
            try {
                count += Files.readSymbolicLink(descriptor).startsWith(directory) ? 1 : 0;
            } catch (NoSuchFileException _) {
                // The descriptor was closed after the listing.
            }
        }
        return count;
    }
}
