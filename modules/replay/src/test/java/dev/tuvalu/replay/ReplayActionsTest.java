package dev.tuvalu.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayActionsTest {
    private static final ImmutableSortedMap<String, Boolean> FIRST_ACTIONS =
            ImmutableSortedMap.of("like", true, "skip", false);
    private static final ImmutableSortedMap<String, Boolean> LATER_ACTIONS =
            ImmutableSortedMap.of("buy", true, "like", true, "skip", false);
    private static final InputOptions SKIP_INVALID = new InputOptions(
            Map.of(), List.of(), true, true, InputOptions.Values.DEFAULTS, InputOptions.Events.DEFAULTS);

    private final FakeIngest ingest = new FakeIngest();
    private final List<String> notes = new ArrayList<>();
    private Function<SendEventsRequest, CompletableFuture<FileReplayer.Delivery>> sender = ingest::saveBatch;
    private boolean skipsRemovedActions = true;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"1,1\n2,0\n", "1,like\n2,skip\n3,buy\n"})
    void repetitionAfterAnAddedActionTrainsNothingAgain(String rows) throws IOException {
        replayRows(rows, "", FIRST_ACTIONS);
        assertThat(notes).isEmpty();

        replayRows(rows, "", LATER_ACTIONS);

        assertThat(ingest.savedUsers).containsExactly(1L, 2L);
        assertThat(notes).singleElement().asString().contains("[like, skip]", "--replay-id");
    }

    @Test
    void anotherReplayIdOrInputUsesTheCurrentActions() throws IOException {
        replayRows("1,like\n2,buy\n", "", FIRST_ACTIONS);

        replayRows("1,like\n2,buy\n", "second", LATER_ACTIONS);
        replayRows("3,buy\n", "", LATER_ACTIONS);

        assertThat(ingest.savedUsers).containsExactly(1L, 1L, 2L, 3L);
    }

    @Test
    void refusesARepetitionAfterALabelWasInverted() throws IOException {
        replayRows("1,1\n", "", LATER_ACTIONS);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> replayRows("1,1\n", "", ImmutableSortedMap.of("buy", false, "like", true)))
                .withMessageContaining("[buy]");
        assertThat(ingest.savedUsers).containsExactly(1L);
    }

    @Test
    void sendsNothingWhileTheActionOfARemainingEventIsRemoved() throws IOException {
        skipsRemovedActions = false;
        String rows = "1,like\n".repeat(500) + "2,buy\n" + "1,like\n".repeat(999);
        ingest.batchLimit = 1;
        assertThatThrownBy(() -> replayRows(rows, "", LATER_ACTIONS)).hasRootCauseMessage("unreachable");
        ingest.batchLimit = Integer.MAX_VALUE;

        assertThatIOException()
                .isThrownBy(() -> replayRows(rows, "", FIRST_ACTIONS))
                .withMessageContainingAll("first 500 events", "[buy]");
        assertThat(ingest.savedUsers).hasSize(500);
        replayRows(rows, "", LATER_ACTIONS);
        replayRows(rows, "", FIRST_ACTIONS);
        assertThat(ingest.savedUsers).hasSize(1_500);
    }

    @Test
    void resumedReplaySkipsTheEventsOfARemovedAction() throws IOException {
        String rows = "1,like\n".repeat(500) + "2,buy\n" + "1,like\n".repeat(499);
        ingest.batchLimit = 1;
        assertThatThrownBy(() -> replayRows(rows, "", LATER_ACTIONS)).hasRootCauseMessage("unreachable");
        ingest.batchLimit = Integer.MAX_VALUE;

        assertThat(replayRows(rows, "", FIRST_ACTIONS)).isEqualTo(new FileReplayer.Result(500, 0, 1));

        assertThat(ingest.savedUsers).hasSize(999);
        replayRows(rows, "", LATER_ACTIONS);
        assertThat(ingest.savedUsers).hasSize(999);
    }

    @Test
    void runThatFailsBeforeItsFirstBatchRecordsNoActions() throws IOException {
        sender = _ -> CompletableFuture.failedFuture(new IOException("unreachable"));
        assertThatThrownBy(() -> replayRows("1,like\n2,buy\n", "", FIRST_ACTIONS))
                .hasRootCauseMessage("unreachable");
        sender = ingest::saveBatch;

        replayRows("1,like\n2,buy\n", "", LATER_ACTIONS);

        assertThat(ingest.savedUsers).containsExactly(1L, 2L);
    }

    @Test
    void refusesARunAfterAConcurrentOneHasRecordedOtherActions() {
        sender = check -> {
            sender = ingest::saveBatch;
            assertThatNoException().isThrownBy(() -> replayRows("1,like\n2,buy\n", "", LATER_ACTIONS));
            return ingest.saveBatch(check);
        };

        assertThatIllegalArgumentException()
                .isThrownBy(() -> replayRows("1,like\n2,buy\n", "", FIRST_ACTIONS))
                .withMessageContaining("concurrent replay");
        assertThat(ingest.savedUsers).containsExactly(1L, 2L);
    }

    private FileReplayer.Result replayRows(
            String rows, String replayId, ImmutableSortedMap<String, Boolean> actionLabels) throws IOException {
        List<Path> files = List.of(Files.writeString(directory.resolve("events.csv"), "user,action\n" + rows));
        var settings = new ReplayProgress.Settings(
                directory.resolve("progress"), "", false, Duration.ofHours(1), InstantSource.system(), notes::add);
        var actions = new ReplayActions(
                settings, replayId, InputFiles.hashFiles(files).values());
        EventSchema current = TestSchemas.createSchema(List.of("user"), actionLabels);
        EventSchema schema = actions.selectSchema(current);
        try (SortedEvents history = SortedEvents.loadFiles(files, schema, SKIP_INVALID)) {
            Set<String> skippedActions =
                    skipsRemovedActions ? ReplayActions.findRemovedActions(schema, current) : Set.of();
            return new FileReplayer(history, skippedActions, batch -> sender.apply(batch))
                    .replayEvents(
                            replayId,
                            false,
                            Double.POSITIVE_INFINITY,
                            settings,
                            eventCount -> actions.prepareSending(history, eventCount, current, skippedActions));
        }
    }
}
