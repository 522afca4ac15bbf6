package dev.tuvalu.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskRecordTest {
    private static final DiskRecord RECORD = new DiskRecord("machine:1f", "cluster", 7, true, false);

    @TempDir
    Path directory;

    @Test
    void distinguishesACopyFromARenamedOriginal() throws IOException {
        Path original = Files.createDirectory(directory.resolve("original"));
        Path copy = Files.createDirectory(directory.resolve("copy"));
        RECORD.write(original);
        Files.copy(original.resolve("disk-record"), copy.resolve("disk-record"), StandardCopyOption.COPY_ATTRIBUTES);
        assertThat(DiskRecord.read(Files.move(original, directory.resolve("renamed"))))
                .contains(RECORD);
        assertThat(DiskRecord.read(copy).orElseThrow().copied()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"format=1, format=2, reads only format 1", "counter=7, counter=x, no valid field counter"})
    void refusesANewerOrCorruptFile(String line, String replacement, String expectedMessage) throws IOException {
        RECORD.write(directory);
        Path file = directory.resolve("disk-record");
        Files.writeString(file, Files.readString(file).replace(line, replacement));
        assertThatThrownBy(() -> DiskRecord.read(directory)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "9, false, false, OUTDATED",
        "9, true, true, OUTDATED",
        "10, false, false, CURRENT",
        "11, false, false, CURRENT",
        "10, true, true, CURRENT",
        "10, false, true, UNPROVEN_COPY",
        "12, false, false, AHEAD_OF_COORDINATORS"
    })
    void classifiesADiskAgainstRecordedCounter10(long counter, boolean stopped, boolean copied, DiskState expected) {
        assertThat(DiskState.classifyDisk(new DiskRecord("node", "cluster", counter, stopped, copied), 10))
                .isEqualTo(expected);
    }
}
