package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReclaimerTest {
    private static final int FILE_BYTES = 5 << 20;

    private final SpaceReclaimer reclaimer = new SpaceReclaimer(Runnable::run);
    private Path file;

    @BeforeEach
    void retainFile(@TempDir Path directory) throws IOException {
        file = Files.write(directory.resolve("0.log"), new byte[FILE_BYTES]);
        reclaimer.retainFile(file);
    }

    @Test
    void truncatesAFileOnlyAfterItsDeletion() throws IOException {
        try (var channel = FileChannel.open(file)) {
            reclaimer.reclaimDeletedFiles();
            assertThat(channel.size()).isEqualTo(FILE_BYTES);

            Files.delete(file);
            reclaimer.reclaimDeletedFiles();

            assertThat(channel.size()).isZero();
        }
    }

    @Test
    void keepsTheContentOfAFileWithAnotherLink() throws IOException {
        Path backup = Files.createLink(file.resolveSibling("backup"), file);

        Files.delete(file);
        reclaimer.reclaimDeletedFiles();

        assertThat(backup).hasSize(FILE_BYTES);
    }

    @Test
    void keepsTheContentOfARenamedFile() throws IOException {
        Path renamed = Files.move(file, file.resolveSibling("1.log"));

        reclaimer.reclaimDeletedFiles();

        assertThat(renamed).hasSize(FILE_BYTES);
    }

    @Test
    void doesNotCreateAMissingFile() {
        Path missing = file.resolveSibling("missing");

        reclaimer.retainFile(missing);

        assertThat(missing).doesNotExist();
    }
}
