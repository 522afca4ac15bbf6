package dev.tuvalu.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tuvalu.transport.ThreadEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(longs = {0, 4095})
    void refusesALimitBelowTheStoredRowsAndKeepsThem(long limitBytes) throws IOException {
        Path rowDirectory = Files.createDirectory(directory.resolve("dormant-rows"));
        Path rowFile = Files.write(rowDirectory.resolve("0-0-0000000000000001-0.rows"), new byte[4096]);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new LocalDisk(directory, OptionalLong.of(limitBytes), timers))
                .withMessageContainingAll("table.max_disk is " + limitBytes, "4096 bytes of dormant rows");
        assertThat(rowFile).exists();
    }

    @Test
    void refusesALoweredLimitWithoutSpaceForRewritesButNotAnUnchangedOne() throws IOException {
        Path rowDirectory = Files.createDirectory(directory.resolve("dormant-rows"));
        Files.write(rowDirectory.resolve("0-0-0000000000000001-0.rows"), new byte[4000]);
        DiskLimits.recordLimit(directory, 100_000);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> DiskLimits.checkLimit(directory, 4200))
                .withMessageContainingAll("table.max_disk is 4200", "need a limit of 6000");
        DiskLimits.checkLimit(directory, 6000);
        DiskLimits.recordLimit(directory, 4200);
        DiskLimits.checkLimit(directory, 4200);
    }

    @Test
    void refusesALimitBelowDeletedRowsUntilCheckpointsHaveReplacedThem() throws IOException {
        Path rowDirectory = Files.createDirectory(directory.resolve("dormant-rows"));
        var peak = new PeakFileBytes(directory);
        Path rowFile = Files.write(rowDirectory.resolve("0-0-0000000000000001-0.rows"), new byte[4000]);
        DiskLimits.recordLimit(directory, 100_000);
        peak.recordSample(4000);
        Files.delete(rowFile);
        var afterRestart = new PeakFileBytes(directory);

        // The checkpoints of shard 1 fail after one, which may have begun before the deletion.
        for (long version = 0; version < 100; version++) {
            afterRestart.recordCheckpoints(List.of(version, Math.min(version, 1)));
            afterRestart.recordSample(0);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> DiskLimits.checkLimit(directory, 0))
                    .withMessageContainingAll("recently had 4000 bytes", "checkpoint.interval");
        }
        DiskLimits.checkLimit(directory, 4000);
        afterRestart.recordCheckpoints(List.of(100L, 2L));
        afterRestart.recordSample(0);
        DiskLimits.checkLimit(directory, 0);
    }

    @Test
    void automaticLimitDoesNotFallWhenTheNodeHasLessSpaceAtItsNextStart() throws IOException {
        long limitBytes = DiskLimits.selectAutomaticLimit(directory, List.of(directory), 1);

        assertThat(DiskLimits.selectAutomaticLimit(directory, List.of(directory), 4))
                .isEqualTo(limitBytes);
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
