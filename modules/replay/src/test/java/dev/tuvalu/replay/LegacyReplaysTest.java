package dev.tuvalu.replay;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LegacyReplaysTest {
    /** Written by the revised release 0.2.0 for the file below and the replay ID "april". */
    private static final String RECORD_NAME = "3dbf7a648bbbfe73da492a4d55de3de0.v1.actions";

    @Test
    void refusesOnlyTheInputAndReplayIdThatTheClusterHasTrained(@TempDir Path directory) throws IOException {
        List<Path> files = List.of(Files.writeString(
                directory.resolve("events.csv"), "user,clip,author,category,action\n5000,1,1,1,like\n"));
        Files.createFile(Files.createDirectories(directory.resolve("tuvalu/replays/cluster-a"))
                .resolve(RECORD_NAME));

        assertThatIOException()
                .isThrownBy(() -> LegacyReplays.checkNotReplayed(directory, "a", files, "april"))
                .withMessageContainingAll(RECORD_NAME, "--replay-id");
        assertThatNoException().isThrownBy(() -> LegacyReplays.checkNotReplayed(directory, "a", files, "may"));
        assertThatNoException().isThrownBy(() -> LegacyReplays.checkNotReplayed(directory, "b", files, "april"));
    }
}
