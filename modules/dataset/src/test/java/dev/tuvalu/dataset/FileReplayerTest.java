package dev.tuvalu.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileReplayerTest {
    /** Every full batch of this file has the same events. */
    private static final String REPEATED_EVENTS = "user,action\n" + "1,skip\n".repeat(2_200);

    private final Set<Fingerprint> savedBatches = new HashSet<>();
    private long savedEventCount;
    private int batchLimit = Integer.MAX_VALUE;

    @TempDir
    Path directory;

    @Test
    void countsEachEventOnceAfterInterruption() throws IOException {
        batchLimit = 2;
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;

        assertThat(replayText(REPEATED_EVENTS.replace("\n", "\r\n"), "")).isEqualTo(2_200);
        assertThat(savedEventCount).isEqualTo(2_200);
    }

    @Test
    void countsAnotherFileWithSamePrefix() throws IOException {
        replayText(REPEATED_EVENTS, "");
        replayText(REPEATED_EVENTS + "2,skip\n", "");

        assertThat(savedEventCount).isEqualTo(4_401);
    }

    @Test
    void countsSameFileAgainUnderAnotherReplayId() throws IOException {
        replayText(REPEATED_EVENTS, "");
        replayText(REPEATED_EVENTS, "second");

        assertThat(savedEventCount).isEqualTo(4_400);
    }

    @Test
    void sendsNothingWhenLastLineIsMalformed() {
        assertThatIOException().isThrownBy(() -> replayText(REPEATED_EVENTS + "1E+3,skip\n", ""));
        assertThat(savedEventCount).isZero();
    }

    private long replayText(String text, String replayId) throws IOException {
        Path path = Files.writeString(directory.resolve("events.csv"), text);
        return new FileReplayer(new EventFile(path, List.of("user"), List.of("skip")), this::saveBatch)
                .replayEvents(replayId, Double.POSITIVE_INFINITY);
    }

    private CompletableFuture<?> saveBatch(SendEventsRequest batch) {
        if (savedBatches.size() >= batchLimit) {
            return CompletableFuture.failedFuture(new IOException("unreachable"));
        }
        if (savedBatches.add(Fingerprint.compute(batch))) {
            savedEventCount += batch.getActions().size();
        }
        return CompletableFuture.completedFuture(null);
    }
}
