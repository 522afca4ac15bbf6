package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
    @Test
    void evictsTheUnsyncedPagesOfANestedFile(@TempDir Path directory) throws IOException {
        assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"));
        Path file = Files.writeString(
                Files.createDirectory(directory.resolve("journal")).resolve("1.txn"), "entry");
        assertThat(isCached(file)).isTrue();

        PageCache.syncAndEvictFiles(directory);

        assertThat(isCached(file)).isFalse();
        assertThat(file).hasContent("entry");
    }

    private static boolean isCached(Path file) throws IOException {
        try (MappedFile mapped = MappedFile.mapFile(file)) {
            return MemorySegment.ofBuffer(mapped.content()).isLoaded();
        }
    }
}
