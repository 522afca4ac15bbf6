package dev.tuvalu.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.transport.ThreadEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.OptionalLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    @AutoClose
    private final ThreadEventLoop timers = new ThreadEventLoop("timers");

    @TempDir
    private Path directory;

    @Test
    void limitOfZeroCreatesNoDirectory() throws IOException {
        try (var disk = new LocalDisk(directory, OptionalLong.of(0), timers)) {
            assertThat(disk.getDisk().getMaxBytes()).isZero();
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void limitOfZeroDeletesTheFilesOfAnEarlierProcess() throws IOException {
        Path rowDirectory = Files.createDirectory(directory.resolve("dormant-rows"));
        Path rowFile = Files.createFile(rowDirectory.resolve("0-0-0000000000000001-0.rows"));
        Path otherFile = Files.createFile(rowDirectory.resolve("notes.txt"));

        new LocalDisk(directory, OptionalLong.of(0), timers).close();

        assertThat(rowFile).doesNotExist();
        assertThat(otherFile).exists();
    }

    @Test
    void directoryIsPrivateAndOpensAgainAfterClose() throws IOException {
        new LocalDisk(directory, OptionalLong.empty(), timers).close();

        try (var _ = new LocalDisk(directory, OptionalLong.empty(), timers)) {
            assertThat(Files.getPosixFilePermissions(directory.resolve("dormant-rows")))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        }
    }
}
