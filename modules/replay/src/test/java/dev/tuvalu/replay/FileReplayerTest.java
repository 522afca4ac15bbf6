package dev.tuvalu.replay;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.replay.FileReplayer.Delivery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileReplayerTest {
    /** Every full batch of this file has the same events. */
    private static final String REPEATED_EVENTS = "user,action\n" + "1,skip\n".repeat(2_200);

    private static final Duration RETRY_HORIZON = Duration.ofHours(1);

    private Instant now = Instant.EPOCH;
    private Duration retryHorizon = RETRY_HORIZON;
    private Runnable beforeBatch = () -> {};
    private Runnable duringSleep = () -> {};
    private String incarnation = "original";
    private double eventsPerSecond = Double.POSITIVE_INFINITY;
    private CompletableFuture<Void> responseArrival = CompletableFuture.completedFuture(null);
    private boolean trustsProgress;
    private boolean losesResponses;
    private boolean resumesLegacyReplay;
    private final List<Long> savedDeadlines = new ArrayList<>();
    private FileReplayer.Result result = new FileReplayer.Result(0, 0, 0);
    private final Set<Fingerprint> savedBatches = new HashSet<>();
    private final List<Long> savedUsers = new ArrayList<>();
    private final List<String> savedBatchIds = new ArrayList<>();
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
    void sendsNothingAgainAfterTheRetryHorizon() throws IOException {
        replayText(REPEATED_EVENTS, "");
        passRetryHorizon();

        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
        assertThat(result).isEqualTo(new FileReplayer.Result(2_200, 0, 0));
    }

    @Test
    void repetitionThatAnOutageDelaysBeyondTheHorizonReportsDuplicates() throws IOException {
        replayText(REPEATED_EVENTS, "");
        beforeBatch = this::passRetryHorizon;

        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
        assertThat(result).isEqualTo(new FileReplayer.Result(2_200, 0, 0));
    }

    @Test
    void sendsNothingAgainAfterTheHorizonWasRaised() throws IOException {
        replayText(REPEATED_EVENTS, "");
        passRetryHorizon();
        retryHorizon = RETRY_HORIZON.multipliedBy(10);

        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
    }

    @Test
    void refusesToRepeatAnUnacknowledgedBatchAfterTheRetryHorizon() {
        batchLimit = 2;
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;
        passRetryHorizon();

        assertThatIOException()
                .isThrownBy(() -> replayText(REPEATED_EVENTS, ""))
                .withMessageContainingAll("first 1000 events", "ingest.retry_horizon");
        assertThat(savedEventCount).isEqualTo(1_000);
    }

    @Test
    void recordsAnAcknowledgementThatArrivesDuringTheWaitForTheRateLimit() throws IOException {
        eventsPerSecond = 10;
        responseArrival = new CompletableFuture<>();
        // The first call delivers the response to batch 0, and the second ends the replay.
        duringSleep = () -> checkState(responseArrival.complete(null), "terminated");
        beforeBatch = () -> checkState(savedEventCount == 0, "terminated");
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).hasMessage("terminated");
        eventsPerSecond = Double.POSITIVE_INFINITY;
        beforeBatch = () -> {};
        passRetryHorizon();

        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
        assertThat(result).isEqualTo(new FileReplayer.Result(500, 0, 0));
    }

    @Test
    void countsAResentBatchAsADuplicateOnlyIfAnEarlierReplayHasSavedIt() throws IOException {
        losesResponses = true;

        replayText(REPEATED_EVENTS, "");
        assertThat(result).isEqualTo(new FileReplayer.Result(0, 2_200, 0));
        replayText(REPEATED_EVENTS, "");
        assertThat(result).isEqualTo(new FileReplayer.Result(2_200, 0, 0));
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

    @Test
    void sendsInTimeOrderAndCountsReorderedFileOnce() throws IOException {
        List<Long> users = LongStream.range(0, 1_200).boxed().toList();

        replayText(formatTimedEvents(users.reversed()), "");
        replayText(formatTimedEvents(users), "");

        assertThat(savedUsers).isEqualTo(users);
    }

    @Test
    void countsAFileThatDiffersOnlyInItsTimestamps() throws IOException {
        replayText("timestamp_ms,user,action\n1650000000000,1,skip\n", "");
        replayText("timestamp_ms,user,action\n1650000060000,1,skip\n", "");

        assertThat(savedEventCount).isEqualTo(2);
    }

    @Test
    void keepsBatchIdsOfFirstReleaseForEventsWithoutTimestamps() throws IOException {
        replayText(
                LongStream.range(0, 501)
                        .mapToObj(user -> user + ",skip\n")
                        .collect(Collectors.joining("", "user,action\n", "")),
                "april");

        assertThat(savedBatchIds)
                .containsExactly(
                        "replay-fe4c1e5b06ec76f96a89c5c604617dd3-0", "replay-fe4c1e5b06ec76f96a89c5c604617dd3-1");
    }

    @Test
    void keepsBatchIdsOfFirstRelease() throws IOException {
        String text = formatTimedEvents(LongStream.range(0, 501).boxed().toList());
        saveLegacyBatch(0, 0, 500);

        assertThatIOException().isThrownBy(() -> replayText(text, "april")).withMessageContaining("--resume-legacy");
        assertThat(savedEventCount).isEqualTo(500);
        resumesLegacyReplay = true;
        replayText(text, "april");

        assertThat(savedEventCount).isEqualTo(501);
        assertThat(savedBatchIds)
                .containsExactly(
                        "replay-fe4c1e5b06ec76f96a89c5c604617dd3-0", "replay-fe4c1e5b06ec76f96a89c5c604617dd3-1");
    }

    @Test
    void resumesALegacyReplayInTheOrderOfItsRoundedTimestamps() throws IOException {
        String text = LongStream.range(0, 501)
                .mapToObj(user -> "%d,%d,skip\n".formatted(1_700_000_000_000_000_000L + user % 2, user))
                .collect(Collectors.joining("", "timestamp,user,action\n", ""));
        saveLegacyBatch(0, 0, 500);

        assertThatIOException().isThrownBy(() -> replayText(text, "april")).withMessageContaining("--resume-legacy");
        resumesLegacyReplay = true;
        replayText(text, "april");

        assertThat(savedUsers).isEqualTo(LongStream.range(0, 501).boxed().toList());
    }

    @Test
    void refusesToResumeALegacyReplayAfterTheRetryHorizon() {
        saveLegacyBatch(0, 0, 500);
        passRetryHorizon();
        resumesLegacyReplay = true;

        assertThatIOException()
                .isThrownBy(() -> replayText(
                        formatTimedEvents(LongStream.range(0, 501).boxed().toList()), "april"))
                .withMessageContaining("finds no such replay");
        assertThat(savedEventCount).isEqualTo(500);
    }

    @Test
    void resumesJustBeforeTheRetryHorizonWithThatDeadline() throws IOException {
        batchLimit = 2;
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;
        now = now.plus(RETRY_HORIZON).minusSeconds(1);

        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
        assertThat(savedDeadlines).containsExactly(0L, 0L, RETRY_HORIZON.toMillis(), 0L, 0L);
    }

    @Test
    void skipsTheExpiredBatchesOfALegacyReplay() throws IOException {
        String text = saveLegacyReplay(100, index -> index < 90, 10);
        resumesLegacyReplay = true;

        replayText(text, "");

        assertThat(savedEventCount).isEqualTo(50_000);
    }

    @Test
    void refusesTheProgressOfTheOriginalInACopiedCluster() throws IOException {
        replayText(REPEATED_EVENTS, "");
        passRetryHorizon();
        incarnation = "copy";

        assertThatIOException()
                .isThrownBy(() -> replayText(REPEATED_EVENTS, ""))
                .withMessageContaining("--replay-id");
    }

    @Test
    void sendsTheUnsavedBatchesBetweenThoseOfALegacyReplay() throws IOException {
        String text = saveLegacyReplay(100, index -> index < 90 && index != 80, 10);
        resumesLegacyReplay = true;

        replayText(text, "");
        assertThat(result).isEqualTo(new FileReplayer.Result(44_500, 0, 0));
        replayText(text, "");

        assertThat(savedEventCount).isEqualTo(50_000);
    }

    @Test
    void findsALegacyReplayWhoseFirstWindowHasExpired() throws IOException {
        String text = saveLegacyReplay(150, index -> index < 140, 70);

        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining("pass --resume-legacy");
        resumesLegacyReplay = true;
        replayText(text, "");

        assertThat(savedEventCount).isEqualTo(75_000);
    }

    @Test
    void refusesALegacyBatchThatIsEitherExpiredOrUnsaved() throws IOException {
        String text = saveLegacyReplay(6, index -> index < 4, 2);
        resumesLegacyReplay = true;

        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining("first 2000 events");
        assertThat(savedEventCount).isEqualTo(2_000);
    }

    @Test
    void doesNotAttributeTheProgressOfACopyToTheOriginal() throws IOException {
        batchLimit = 2;
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;
        incarnation = "copy";
        replayText(REPEATED_EVENTS, "");
        assertThat(savedEventCount).isEqualTo(2_200);
        passRetryHorizon();
        incarnation = "original";

        assertThatIOException()
                .isThrownBy(() -> replayText(REPEATED_EVENTS, ""))
                .withMessageContaining("--trust-progress");
    }

    @Test
    void doesNotAttributeTheProgressOfTheOriginalToAnInterruptedReplayIntoACopy() throws IOException {
        replayText(REPEATED_EVENTS, "");
        incarnation = "copy";
        savedBatches.clear();
        batchLimit = 2;
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).isInstanceOf(CompletionException.class);
        passRetryHorizon();

        assertThatIOException()
                .isThrownBy(() -> replayText(REPEATED_EVENTS, ""))
                .withMessageContaining("--trust-progress");
    }

    @Test
    void trainsACopyUntilTheEndOfTheRetryHorizon() throws IOException {
        replayText(REPEATED_EVENTS, "");
        incarnation = "copy";
        savedBatches.clear();
        now = now.plus(RETRY_HORIZON).minusSeconds(1);

        replayText(REPEATED_EVENTS, "");
        passRetryHorizon();
        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(4_400);
    }

    @Test
    void skipsTheBatchesOfAnotherIncarnationIfTheProgressIsTrusted() throws IOException {
        replayText(REPEATED_EVENTS, "");
        passRetryHorizon();
        incarnation = "restarted";
        trustsProgress = true;

        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
        assertThat(result).isEqualTo(new FileReplayer.Result(2_200, 0, 0));
    }

    @Test
    void refusesALegacyReplayOfWhichOnlyTheSecondBatchIsKnown() {
        String text = formatTimedEvents(LongStream.range(0, 501).boxed().toList());
        saveLegacyBatch(1, 500, 501);

        assertThatIOException()
                .isThrownBy(() -> replayText(text, "april"))
                .withMessageContaining("pass --resume-legacy");
        resumesLegacyReplay = true;
        assertThatIOException().isThrownBy(() -> replayText(text, "april")).withMessageContaining("or were saved over");
        assertThat(savedEventCount).isEqualTo(1);
    }

    @Test
    void findsTheExpiredBatchesOfALegacyReplayWithoutTimestamps() throws IOException {
        String text = removeTimestamps(saveLegacyReplay(100, index -> index < 90, 10));

        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining("--resume-legacy");
        resumesLegacyReplay = true;
        replayText(text, "");

        assertThat(savedEventCount).isEqualTo(50_000);
    }

    @Test
    void refusesAProgressFileOfANewerVersion() throws IOException {
        replayText(REPEATED_EVENTS, "");
        try (var files = Files.list(directory.resolve("progress"))) {
            Path file = files.findFirst().orElseThrow();
            byte[] content =
                    ByteBuffer.wrap(Files.readAllBytes(file)).putLong(4).array();
            Files.write(file, content);
            passRetryHorizon();

            assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).hasMessageContaining("format version 4");

            assertThat(file).hasBinaryContent(content);
        }
        assertThat(savedEventCount).isEqualTo(2_200);
    }

    @ParameterizedTest
    @CsvSource({"1, 48", "2, 56"})
    void readsAProgressFileOfAnEarlierVersion(int version, int byteCount) throws IOException {
        replayText(REPEATED_EVENTS, "");
        try (var files = Files.list(directory.resolve("progress"))) {
            Path file = files.findFirst().orElseThrow();
            Files.write(
                    file,
                    ByteBuffer.allocate(byteCount)
                            .putLong(version)
                            .put(Files.readAllBytes(file), 8, byteCount - 8)
                            .array());
        }
        trustsProgress = true;
        passRetryHorizon();

        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
    }

    @Test
    void repetitionWithoutTheOptionSkipsTheExpiredBatchesOfAResumedReplay() throws IOException {
        String text = removeTimestamps(saveLegacyReplay(100, index -> index < 90, 10));
        resumesLegacyReplay = true;
        replayText(text, "");
        resumesLegacyReplay = false;

        replayText(text, "");

        assertThat(savedEventCount).isEqualTo(50_000);
    }

    @Test
    void repetitionOfAResumedReplayReportsDuplicatesAfterTheRetryHorizon() throws IOException {
        String text = saveLegacyReplay(4, index -> index != 2, 0);
        resumesLegacyReplay = true;
        replayText(text, "");
        passRetryHorizon();

        replayText(text, "");

        assertThat(result).isEqualTo(new FileReplayer.Result(2_000, 0, 0));
        resumesLegacyReplay = false;
        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining("pass --resume-legacy");
        assertThat(savedEventCount).isEqualTo(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesALegacyReplayWhoseFingerprintsExpireUnevenly(int expiredIndex) throws IOException {
        saveLegacyReplay(3, index -> index == expiredIndex, 3);
        String text = saveLegacyReplay(3, index -> index != expiredIndex, 0);
        resumesLegacyReplay = true;
        duringSleep = savedBatches::clear;

        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining("or were saved over");
        assertThat(savedEventCount).isEqualTo(1_500);
    }

    @Test
    void repeatsAReplayWithoutEvents() throws IOException {
        replayText("user,action\n", "");

        assertThat(replayText("user,action\n", "")).isZero();
    }

    @Test
    void continuesAResumedReplayThatWasInterruptedAtAnUnsavedLegacyBatch() throws IOException {
        String text = saveLegacyReplay(5, index -> index != 2, 0);
        resumesLegacyReplay = true;
        batchLimit = 0;
        assertThatThrownBy(() -> replayText(text, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;

        replayText(text, "");

        assertThat(savedEventCount).isEqualTo(2_500);
    }

    @Test
    void skipsTheExpiredBatchesOfAReplayWithAnotherProgressFile() throws IOException {
        replayText(REPEATED_EVENTS, "");
        Files.move(directory.resolve("progress"), directory.resolve("other-progress"));
        now = now.plus(RETRY_HORIZON).minusSeconds(1);
        replayText(REPEATED_EVENTS, "");
        now = now.plusSeconds(2);
        savedBatches.clear();

        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsTheBatchesOfAnotherMachineThatExpireDuringTheRun(boolean hasProgress) throws IOException {
        Path progress = directory.resolve("progress");
        batchLimit = 1;
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).isInstanceOf(CompletionException.class);
        Path interruptedProgress = Files.move(progress, directory.resolve("interrupted-progress"));
        batchLimit = Integer.MAX_VALUE;
        replayText(REPEATED_EVENTS, "");
        Files.move(progress, directory.resolve("other-progress"));
        if (hasProgress) {
            Files.move(interruptedProgress, progress);
        }
        beforeBatch = savedBatches::clear;
        now = now.plus(RETRY_HORIZON).minusSeconds(1);

        replayText(REPEATED_EVENTS, "");
        savedBatches.clear();
        replayText(REPEATED_EVENTS, "");

        assertThat(savedEventCount).isEqualTo(2_200);
    }

    @Test
    void resumesTwiceAfterAnotherMachineHasFinished() throws IOException {
        Path progress = directory.resolve("progress");
        batchLimit = 1;
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).isInstanceOf(CompletionException.class);
        Path interruptedProgress = Files.move(progress, directory.resolve("interrupted-progress"));
        batchLimit = Integer.MAX_VALUE;
        replayText(REPEATED_EVENTS, "");
        Files.move(progress, directory.resolve("other-progress"));
        Files.move(interruptedProgress, progress);
        batchLimit = 0;
        assertThatThrownBy(() -> replayText(REPEATED_EVENTS, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;

        replayText(REPEATED_EVENTS, "");

        assertThat(result).isEqualTo(new FileReplayer.Result(2_200, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 88})
    void resumesAtAnUnsavedBatchBetweenThoseOfAnotherMachine(int unsavedIndex) throws IOException {
        String text = removeTimestamps(saveLegacyReplay(100, index -> index < 90 && index != unsavedIndex, 0));
        interruptReplay(text);
        interruptReplay(text);
        now = now.plus(RETRY_HORIZON).minusSeconds(1);

        replayText(text, "");

        assertThat(savedUsers).hasSize(50_000).doesNotHaveDuplicates();
        assertThat(savedDeadlines.get(89)).isEqualTo(RETRY_HORIZON.toMillis());
    }

    @Test
    void resumesBetweenTwoUnsavedBatchesOfAnotherMachine() throws IOException {
        String text = removeTimestamps(saveLegacyReplay(100, index -> index < 90 && index != 70 && index != 80, 0));
        beforeBatch = () -> checkState(savedBatches.size() < 89, "terminated");
        assertThatThrownBy(() -> replayText(text, "")).hasMessage("terminated");
        beforeBatch = () -> {};

        replayText(text, "");

        assertThat(savedUsers).hasSize(50_000).doesNotHaveDuplicates();
    }

    @Test
    void resumesTheReplayOfAnotherMachineAfterARestartOfTheCluster() throws IOException {
        String text = saveUnrecordedReplay(6, 3, 0);
        interruptReplay(text);
        incarnation = "restarted";

        replayText(text, "");
        passRetryHorizon();
        replayText(text, "");

        assertThat(savedUsers).hasSize(3_000).doesNotHaveDuplicates();
    }

    @Test
    void refusesAnAcknowledgedBatchOfAnotherMachineThatANewIncarnationDoesNotKnow() throws IOException {
        String text = saveUnrecordedReplay(6, 3, 0);
        interruptReplay(text);
        incarnation = "restarted";
        saveUnrecordedReplay(6, 3, 1);

        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining("--trust-progress");
        assertThat(savedEventCount).isEqualTo(1_500);
    }

    @ParameterizedTest
    @CsvSource({"59, 2000, first 1000 events", "61, 1500, first 500 events"})
    void refusesABatchThatMayHaveExpiredSinceTheLookup(
            int delayMinutes, long expectedEventCount, String expectedMessage) throws IOException {
        String text = removeTimestamps(saveLegacyReplay(4, index -> index != 1, 0));
        interruptReplay(text);
        now = now.plus(Duration.ofMinutes(delayMinutes));
        savedBatches.clear();

        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining(expectedMessage);
        assertThat(savedEventCount).isEqualTo(expectedEventCount);
    }

    @Test
    @ExpectedToFail(value = "The lookup samples every 64th batch", withExceptions = AssertionError.class)
    void findsAnUnrecordedReplayWithFewUnexpiredBatches() throws IOException {
        String text = saveUnrecordedReplay(150, 120, 100);

        // A refusal is correct too.
        var _ = catchIOException(() -> replayText(text, ""));

        assertThat(savedEventCount).isLessThanOrEqualTo(75_000);
    }

    @Test
    @ExpectedToFail(value = "A lost batch is taken for an expired one", withExceptions = AssertionError.class)
    void resendsTheLostBeginningOfAReplayWithoutAProgressFile() throws IOException {
        String text = saveUnrecordedReplay(150, 150, 10);
        // A repair has removed the fingerprints of these ten batches, because their events were lost.
        savedEventCount -= 5_000;

        replayText(text, "");

        assertThat(savedEventCount).isEqualTo(75_000);
    }

    @Test
    void skipsTheExpiredBeginningOfAReplayWithoutAProgressFile() throws IOException {
        replayText(saveUnrecordedReplay(150, 140, 70), "");

        assertThat(savedEventCount).isEqualTo(75_000);
    }

    @Test
    void refusesAnUnrecordedBatchThatIsEitherExpiredOrUnsaved() throws IOException {
        String text = saveUnrecordedReplay(6, 4, 2);

        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining("or were saved over");
        assertThat(savedEventCount).isEqualTo(2_000);
    }

    @Test
    void refusesABatchThatMayHaveExpiredDespiteAnOlderProgressFile() throws IOException {
        String text = saveUnrecordedReplay(150, 0, 0);
        batchLimit = 60;
        assertThatThrownBy(() -> replayText(text, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;
        // The replay ended between two batches.
        try (var files = Files.list(directory.resolve("progress"))) {
            Path file = files.findFirst().orElseThrow();
            int sentCountOffset = 3 * Long.BYTES;
            Files.write(
                    file,
                    ByteBuffer.wrap(Files.readAllBytes(file))
                            .putLong(sentCountOffset, 60)
                            .array());
        }
        now = now.plus(RETRY_HORIZON.multipliedBy(2));
        saveUnrecordedReplay(150, 136, 110);

        assertThatIOException().isThrownBy(() -> replayText(text, "")).withMessageContaining("or were saved over");
        assertThat(savedEventCount).isEqualTo(68_000);
    }

    @Test
    void replayThatIsOlderThanTheHorizonResumesAtARecentUnsavedBatchOfAnotherMachine() throws IOException {
        String text = removeTimestamps(saveLegacyReplay(100, _ -> false, 0));
        batchLimit = 70;
        beforeBatch = () -> now = now.plusSeconds(60);
        assertThatThrownBy(() -> replayText(text, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;
        saveLegacyReplay(100, index -> index < 95 && index != 90, 0);

        replayText(text, "");

        assertThat(savedUsers).hasSize(50_000).doesNotHaveDuplicates();
    }

    /** Returns an input with timestamps. Of its first {@code savedCount} batches, the first {@code expiredCount} have expired. */
    private String saveUnrecordedReplay(int batchCount, int savedCount, int expiredCount) throws IOException {
        String text =
                formatTimedEvents(LongStream.range(0, batchCount * 500L).boxed().toList());
        try (SortedEvents events = loadText(text)) {
            List<SendEventsRequest> batches = ReplayedBatches.listBatches(events, directory);
            batches.subList(0, savedCount).forEach(batch -> saveBatch(batch).join());
            batches.subList(0, expiredCount).forEach(batch -> savedBatches.remove(Fingerprint.compute(batch)));
        }
        return text;
    }

    private void interruptReplay(String text) {
        batchLimit = 0;
        assertThatThrownBy(() -> replayText(text, "")).isInstanceOf(CompletionException.class);
        batchLimit = Integer.MAX_VALUE;
    }

    /** Returns an input of {@code batchCount} batches. The fingerprints of the first {@code expiredCount} have expired. */
    private String saveLegacyReplay(int batchCount, IntPredicate isSaved, int expiredCount) throws IOException {
        String text =
                formatTimedEvents(LongStream.range(0, batchCount * 500L).boxed().toList());
        // The hash of an input without timestamps is the legacy hash.
        try (SortedEvents events = loadText(removeTimestamps(text))) {
            List<SendEventsRequest> batches = ReplayedBatches.listBatches(events, directory);
            for (int index = 0; index < batchCount; index++) {
                if (isSaved.test(index)) {
                    saveBatch(batches.get(index)).join();
                }
                if (index < expiredCount) {
                    savedBatches.clear();
                }
            }
        }
        return text;
    }

    private static String removeTimestamps(String text) {
        return text.replaceAll("(?m)^[^,]*,", "");
    }

    private void saveLegacyBatch(int index, long firstUser, long endUser) {
        var batch = SendEventsRequest.newBuilder()
                .setBatchId("replay-fe4c1e5b06ec76f96a89c5c604617dd3-" + index)
                .addActionNames("skip")
                .setActions(ByteString.copyFrom(new byte[(int) (endUser - firstUser)]));
        LongStream.range(firstUser, endUser).forEach(batch.addColumnsBuilder().setFeature("user")::addIds);
        saveBatch(batch.build()).join();
    }

    private void passRetryHorizon() {
        now = now.plus(RETRY_HORIZON).plusSeconds(1);
        savedBatches.clear();
    }

    private static String formatTimedEvents(List<Long> users) {
        return users.stream()
                .map(user -> "%d,%d,skip\n".formatted(1_650_000_000_000L + user, user))
                .collect(Collectors.joining("", "timestamp_ms,user,action\n", ""));
    }

    private SortedEvents loadText(String text) throws IOException {
        Path path = Files.writeString(directory.resolve("events.csv"), text);
        var schema = TestSchemas.createSchema(List.of("user"), ImmutableSortedMap.of("skip", false));
        return SortedEvents.loadFiles(List.of(path), schema, InputOptions.DEFAULTS);
    }

    private long replayText(String text, String replayId) throws IOException {
        try (SortedEvents history = loadText(text)) {
            result = new FileReplayer(history, Set.of(), this::saveBatch, _ -> duringSleep.run())
                    .replayEvents(
                            replayId,
                            resumesLegacyReplay,
                            eventsPerSecond,
                            new ReplayProgress.Settings(
                                    directory.resolve("progress"),
                                    incarnation,
                                    trustsProgress,
                                    retryHorizon,
                                    () -> now,
                                    Assertions::fail),
                            _ -> {});
            return history.getSummary().eventCount();
        }
    }

    private CompletableFuture<Delivery> saveBatch(SendEventsRequest batch) {
        if (batch.getCheckOnly()) {
            return CompletableFuture.completedFuture(
                    savedBatches.contains(Fingerprint.compute(batch)) ? Delivery.DUPLICATE : Delivery.ABSENT);
        }
        beforeBatch.run();
        boolean isLate = batch.getDeadlineUnixMs() != 0 && now.toEpochMilli() > batch.getDeadlineUnixMs();
        if (isLate || savedBatches.size() >= batchLimit) {
            return CompletableFuture.failedFuture(new IOException("unreachable"));
        }
        if (savedBatches.add(Fingerprint.compute(batch))) {
            savedEventCount += batch.getActions().size();
            savedUsers.addAll(batch.getColumns(0).getIdsList());
            savedDeadlines.add(batch.getDeadlineUnixMs());
            savedBatchIds.add(batch.getBatchId());
            return responseArrival.thenApply(_ -> losesResponses ? Delivery.RESENT : Delivery.SAVED);
        }
        return CompletableFuture.completedFuture(losesResponses ? Delivery.RESENT : Delivery.DUPLICATE);
    }
}
