package dev.tuvalu.node.disk;

import static dev.tuvalu.core.storage.RowFiles.MAX_READ_PAGES;
import static dev.tuvalu.core.storage.RowFiles.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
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

        ByteBuffer pages = files.readPages("rows", MAX_READ_PAGES - 1, 3);

        assertThat(pages.getInt((MAX_READ_PAGES - 1) * Integer.BYTES)).isEqualTo(MAX_READ_PAGES - 1);
        assertThat(pages.getInt(PAGE_BYTES + MAX_READ_PAGES * Integer.BYTES)).isEqualTo(MAX_READ_PAGES);
        assertThat(pages.getInt(2 * PAGE_BYTES + Integer.BYTES)).isZero();
        assertThat(files.listFiles()).isEqualTo(Map.of("rows", (long) pageCount * PAGE_BYTES));
        assertThat(Files.getPosixFilePermissions(directory.resolve("rows")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));

        files.deleteFile("rows");

        assertThatIOException().isThrownBy(() -> files.readPages("rows", 0, 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, PAGE_BYTES, PAGE_BYTES + 100})
    void truncatedFileFailsWithAnIoException(int sizeBytes) throws IOException {
        Files.write(directory.resolve("rows"), new byte[sizeBytes]);

        assertThatIOException().isThrownBy(() -> new DirectRowFiles(directory).readPages("rows", 0, 2));
    }
}
