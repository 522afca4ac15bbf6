package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskRecordTest {
    private static final DiskRecord RECORD =
            new DiskRecord("machine:1f", "cluster", 7, true, false, new DiskHistory(30, 20));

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

    @Test
    void readsFormat1() throws IOException {
        Files.writeString(
                directory.resolve("disk-record"), "format=1\nnode=a:1\ncluster=c\ncounter=7\nstopped=true\nfile=1/2\n");
        assertThat(DiskRecord.read(directory)).contains(new DiskRecord("a:1", "c", 7, true, true, DiskHistory.CURRENT));
    }

    @Test
    void historyKeepsTheWorstStateOfEachLedger() {
        DiskHistory history = DiskHistory.CURRENT
                .recordStart(DiskState.OUTDATED, 20)
                .recordStart(DiskState.UNPROVEN, 30)
                .recordStart(DiskState.CURRENT, 40);
        assertThat(Stream.of(19, 20, 29, 30).map(history::getState))
                .containsExactly(DiskState.OUTDATED, DiskState.UNPROVEN, DiskState.UNPROVEN, DiskState.CURRENT);
    }

    @ParameterizedTest
    @CsvSource({"format=2, format=3, reads only formats 1 to 2", "counter=7, counter=x, no valid field counter"})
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
        "10, false, true, UNPROVEN"
    })
    void classifiesADiskAgainstRecordedCounter10(long counter, boolean stopped, boolean copied, DiskState expected) {
        assertThat(DiskState.classifyDisk(
                        new DiskRecord("node", "cluster", counter, stopped, copied, DiskHistory.CURRENT), 10))
                .isEqualTo(expected);
    }
}
