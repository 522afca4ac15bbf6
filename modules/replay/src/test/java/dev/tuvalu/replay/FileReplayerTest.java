package dev.tuvalu.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.replay.FileReplayer.Result;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileReplayerTest {
    /** Has three stripes, which fill their queues. */
    private static final int EVENT_COUNT = 75_000;

    private static final String EVENTS = formatRows("user,action", EVENT_COUNT, user -> user + ",skip");
    private static final String REPEATED_EVENTS = "user,action\n" + "1,skip\n".repeat(2_200);
    private static final String OPTIONAL_FEATURE = "page";
    private static final long START_MILLIS = 1_650_000_000_000L;
    private static final InputOptions SKIP_INVALID = new InputOptions(
            Map.of(), List.of(), true, true, InputOptions.Values.DEFAULTS, InputOptions.Events.DEFAULTS);
    private static final ImmutableSortedMap<String, Boolean> ACTIONS =
            ImmutableSortedMap.of("like", true, "skip", false);
    private static final ImmutableSortedMap<String, Boolean> MORE_ACTIONS =
            ImmutableSortedMap.of("buy", true, "like", true, "skip", false);

    private final FakeCluster cluster = new FakeCluster();
    private List<String> features = List.of("user");
    private ImmutableSortedMap<String, Boolean> actions = ACTIONS;
    private InputOptions inputOptions = InputOptions.DEFAULTS;
    private String responsiveFeature = "";
    private int maxBatchEvents = 500;
    private String replayId = "";
    private boolean allowsLostOffsets;
    private boolean allowsUnrecordedDeletions;

    @TempDir
    Path directory;

    @Test
    void countsEachEventOnceAfterInterruption() throws IOException {
        interruptReplay(1_000, REPEATED_EVENTS);

        assertThat(replayTexts(REPEATED_EVENTS.replace("\n", "\r\n"))).isEqualTo(new Result(1_200, 0, 0));
        assertThat(cluster.listUsers()).hasSize(2_200);
    }

    /** Each run is on a machine without local state, and every earlier batch has left the retry horizon. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10_000, 60_000})
    void resumesFromOnlyTheOffsetsOfTheCluster(int savedCount) throws IOException {
        interruptReplay(savedCount, EVENTS);
        int remainingCount = EVENT_COUNT - cluster.listUsers().size();

        assertThat(replayTexts(EVENTS)).isEqualTo(new Result(remainingCount, 0, 0));
        assertThat(replayTexts(EVENTS)).isEqualTo(new Result(0, 0, 0));
        assertEachUserWasSavedOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 140})
    void resendsExactlyTheEventsThatARepairHasLost(int retainedBatchCount) throws IOException {
        replayTexts(EVENTS);
        cluster.rewindTo(retainedBatchCount);

        replayTexts(EVENTS);

        assertEachUserWasSavedOnce();
    }

    @Test
    void resendsTheLostBeginningOfAReplayOnce() throws IOException {
        replayTexts(EVENTS);
        cluster.loseBatches(0, 10, /* isUncertain= */ false);
        int lostCount = EVENT_COUNT - cluster.listUsers().size();

        assertThat(replayTexts(EVENTS).savedCount()).isEqualTo(lostCount);
        assertThat(replayTexts(EVENTS).savedCount()).isZero();
        assertEachUserWasSavedOnce();
    }

    @Test
    void resendsLostEventsOnceThroughAnInterruptionAndTheirSecondLoss() throws IOException {
        interruptReplay(40_000, EVENTS);
        cluster.loseBatches(5, 25, /* isUncertain= */ false);
        int batchCount = cluster.batches.size();
        maxBatchEvents = 100;
        interruptReplay(cluster.listUsers().size() + 1_000, EVENTS);
        cluster.loseBatches(batchCount, batchCount + 3, /* isUncertain= */ false);

        replayTexts(EVENTS);

        assertEachUserWasSavedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotResendAGapThatItsRewoundSourceCovers(boolean isUncertain) throws IOException {
        replayTexts(EVENTS);
        cluster.loseBatches(0, 10, isUncertain);
        cluster.batches.clear();
        cluster.sources.replaceAll(
                (_, source) -> source.toBuilder().clearOffset().build());

        interruptReplay(60_000, EVENTS);
        replayTexts(EVENTS);

        assertEachUserWasSavedOnce();
    }

    @Test
    void resendsEventsThatAShardMayHaveTrainedOnlyOnRequest() throws IOException {
        interruptReplay(40_000, EVENTS);
        int savedCount = cluster.listUsers().size();
        cluster.loseBatches(0, 10, /* isUncertain= */ true);
        int lostCount = savedCount - cluster.listUsers().size();

        assertThatIOException()
                .isThrownBy(() -> replayTexts(EVENTS))
                .withMessageContainingAll("may have trained", "--allow-lost-offsets", "/uncertain-gap/");
        allowsLostOffsets = true;

        assertThat(replayTexts(EVENTS).savedCount()).isEqualTo(lostCount);
        assertEachUserWasSavedOnce();
    }

    @Test
    void failsIfARepairLosesEventsWhileItRuns() throws IOException {
        interruptReplay(40_000, EVENTS);
        var isLost = new AtomicBoolean();
        cluster.beforeBatch = _ -> {
            if (!isLost.getAndSet(true)) {
                cluster.loseBatches(0, 1, /* isUncertain= */ false);
            }
        };

        assertThatIOException().isThrownBy(() -> replayTexts(EVENTS)).withMessageContaining("Run the command again");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void savesEachEventOnceThroughInterruptionsRewindsAndOtherBatchSizes(long seed) throws IOException {
        var random = new Random(seed);
        for (int run = 0; run < 4; run++) {
            maxBatchEvents = 100 + random.nextInt(3_000);
            interruptReplay(cluster.listUsers().size() + random.nextInt(10_000), EVENTS);
            cluster.rewindTo(Math.max(0, cluster.batches.size() - random.nextInt(4)));
        }

        replayTexts(EVENTS);

        assertEachUserWasSavedOnce();
    }

    @Test
    void concurrentRunsWithDifferentBatchesSaveAndReportEachEventOnce() throws Exception {
        try (SortedEvents first = loadTexts(EVENTS);
                var executor = Executors.newCachedThreadPool()) {
            maxBatchEvents = 333;
            try (SortedEvents second = loadTexts(EVENTS)) {
                List<Future<Result>> results = executor.invokeAll(
                        List.<Callable<Result>>of(() -> replayEvents(first), () -> replayEvents(second)));

                assertThat(results.get(0).get().savedCount()
                                + results.get(1).get().savedCount())
                        .isEqualTo(EVENT_COUNT);
            }
        }
        assertEachUserWasSavedOnce();
    }

    @Test
    void continuesInsideABatchWhoseStartAnotherRunHasSaved() throws IOException {
        String text = formatRows("user,action", 500, user -> user + ",skip");
        runBeforeFirstBatch(
                /* hasEvents= */ true, _ -> {
                    maxBatchEvents = 200;
                    interruptReplay(200, text);
                });

        assertThat(replayTexts(text)).isEqualTo(new Result(300, 0, 0));
        assertThat(cluster.listUsers()).isEqualTo(listUsersBelow(500));
    }

    @Test
    void countsAResentBatchAsADuplicateOnlyIfAnEarlierReplayHasSavedIt() throws IOException {
        cluster.losesResponses = true;

        assertThat(replayTexts(REPEATED_EVENTS)).isEqualTo(new Result(2_200, 2_200, 0));
        assertThat(replayTexts(REPEATED_EVENTS)).isEqualTo(new Result(0, 0, 0));
    }

    @Test
    void countsAnotherFileWithSamePrefixOnlyUnderAnotherReplayId() throws IOException {
        replayTexts(REPEATED_EVENTS);
        assertThatIOException()
                .isThrownBy(() -> replayTexts(REPEATED_EVENTS + "2,skip\n"))
                .withMessageContaining("--replay-id");
        replayId = "second";
        replayTexts(REPEATED_EVENTS + "2,skip\n");

        assertThat(cluster.listUsers()).hasSize(4_401);
    }

    @Test
    void countsSameFileAgainUnderAnotherReplayId() throws IOException {
        replayTexts(REPEATED_EVENTS);
        replayId = "second";
        replayTexts(REPEATED_EVENTS);

        assertThat(cluster.listUsers()).hasSize(4_400);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1650000060000,1,skip,1",
                "1650000000000,2,skip,1",
                "1650000000000,1,like,1",
                "1650000000000,1,skip,2"
            })
    void countsAFileThatDiffersInOneField(String row) throws IOException {
        replayTexts("timestamp_ms,user,action,weight\n1650000000000,1,skip,1\n");
        replayTexts("timestamp_ms,user,action,weight\n" + row + "\n");

        assertThat(cluster.listUsers()).hasSize(2);
    }

    @Test
    void recognizesEqualEventsInAnotherNotation() throws IOException {
        replayTexts("timestamp_ms,user,action\n1650000000000,1,skip\n1650000000000,2,1\n");
        replayTexts("""
                {"action": "SKIP", "user": "1", "timestamp": "2022-04-15T05:20:00Z"}
                {"action": true, "user": 2.0, "timestamp": "2022-04-15T05:20:00Z"}
                """);

        assertThat(cluster.listUsers()).containsExactly(1L, 2L);
    }

    @Test
    void sendsNothingWhenLastLineIsMalformed() {
        assertThatIOException().isThrownBy(() -> replayTexts(REPEATED_EVENTS + "1E+3,skip\n"));
        assertThat(cluster.sources).isEmpty();
    }

    @Test
    void storesNoSourceForAnInputWithoutEvents() throws IOException {
        assertThat(replayTexts("user,action\n")).isEqualTo(new Result(0, 0, 0));
        assertThat(cluster.sources).isEmpty();
    }

    @Test
    void sendsInTimeOrderAndCountsReorderedFileOnce() throws IOException {
        LongFunction<String> formatRow = user -> (START_MILLIS + user) + "," + user + ",skip";
        interruptReplay(500, formatRows("timestamp_ms,user,action", 1_200, index -> formatRow.apply(1_199 - index)));

        replayTexts(formatRows("timestamp_ms,user,action", 1_200, formatRow));

        assertThat(cluster.listUsers()).isEqualTo(listUsersBelow(1_200));
    }

    @Test
    void sendsEachUserThroughOneSourceInOrder() throws IOException {
        features = List.of("user", "clip");
        replayTexts(formatRows("user,clip,action", EVENT_COUNT, clip -> clip % 101 + "," + clip + ",skip"));

        var sourcesByUser = new HashMap<Long, String>();
        var lastClipsByUser = new HashMap<Long, Long>();
        for (SendEventsRequest batch : cluster.batches) {
            String name = batch.getSource().getName();
            for (int event = 0; event < EventOutcomes.countEvents(batch); event++) {
                long user = batch.getColumns(0).getIds(event);
                long clip = batch.getColumns(1).getIds(event);
                assertThat(sourcesByUser.computeIfAbsent(user, _ -> name)).isEqualTo(name);
                assertThat(clip).isEqualTo(lastClipsByUser.getOrDefault(user, user - 101) + 101);
                lastClipsByUser.put(user, clip);
            }
        }
        assertThat(ImmutableMultiset.copyOf(sourcesByUser.values()).elementSet())
                .hasSize(3);
    }

    @Test
    void noSourceAdvancesFarBeyondOneThatFails() {
        cluster.beforeBatch = batch -> {
            if (batch.getSource().getStartOffset() > 0
                    && batch.getSource().getName().contains("/1-")) {
                throw new IllegalStateException("unreachable");
            }
        };

        assertThatThrownBy(() -> replayTexts(EVENTS)).hasMessage("unreachable");

        assertThat(cluster.sources.values())
                .allMatch(source -> source.getOffset()
                        <= 1 + (2 * StripeSender.MAX_QUEUED_WINDOWS + 1) * FileReplayer.WINDOW_EVENTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 64})
    void usesADifferentPartitionForEachSource(int partitionCount) throws IOException {
        replayTexts(EVENTS);

        assertThat(cluster.sources.keySet().stream()
                        .map(name -> RoutingHash.compute(SendEventsRequest.newBuilder()
                                        .setSource(SourceRange.newBuilder().setName(name))
                                        .build())
                                .selectPartition(partitionCount)))
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    /** Stored clusters and snapshots depend on these values. */
    @Test
    void keepsTheNamesAndStripesOfStoredReplays() throws IOException {
        replayId = "april";
        replayTexts(
                formatRows("timestamp_ms,user,action", 30_000, user -> (START_MILLIS + user) + "," + user + ",skip"));

        assertThat(cluster.sources.values().stream()
                        .map(source -> source.getName() + " " + source.getOffset() + " " + source.getEpoch() + " "
                                + cluster.batches.stream()
                                        .filter(batch ->
                                                batch.getSource().getName().equals(source.getName()))
                                        .flatMap(batch -> batch.getColumns(0).getIdsList().stream())
                                        .reduce(0L, Long::sum)))
                .containsExactly(
                        "replay/30001/1/cdebc0cb90ed475d1c559e97e9aa55c0/0-2128 30001 1786172065 225024462",
                        "replay/30001/1/cdebc0cb90ed475d1c559e97e9aa55c0/1-242 30001 1786172065 224960538");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,1\n2,0\n", "1,like\n2,skip\n3,buy\n"})
    void repetitionAfterAnAddedActionTrainsNothingAgain(String rows) throws IOException {
        inputOptions = SKIP_INVALID;
        replayTexts("user,action\n" + rows);
        actions = MORE_ACTIONS;

        replayTexts("user,action\n" + rows);

        assertThat(cluster.listUsers()).containsExactly(1L, 2L);
    }

    @Test
    void repetitionAfterAnInvertedLabelTrainsNothingAgain() throws IOException {
        actions = MORE_ACTIONS;
        replayTexts("user,action\n1,1\n");
        actions = ImmutableSortedMap.of("buy", false, "like", true);

        replayTexts("user,action\n1,1\n");

        assertThat(cluster.listUsers()).containsExactly(1L);
    }

    @Test
    void addedActionShiftsNoOffset() throws IOException {
        inputOptions = SKIP_INVALID;
        String text = formatRows(
                "timestamp_ms,user,action",
                2_000,
                user -> (START_MILLIS - user) + "," + user + (user % 2 == 0 && user != 1_000 ? ",buy" : ",like"));
        interruptReplay(500, text);
        actions = MORE_ACTIONS;

        replayTexts(text);

        assertThat(cluster.listUsers())
                .isEqualTo(listUsersBelow(2_000).reversed().stream()
                        .filter(user -> user % 2 == 1 || user <= 1_000)
                        .toList());
    }

    @Test
    void removedActionStopsAResumedReplayUnlessItsEventsAreSkipped() throws IOException {
        String text = formatRows("user,action", 1_000, user -> user + (user % 500 == 7 ? ",buy" : ",like"));
        actions = MORE_ACTIONS;
        interruptReplay(500, text);
        actions = ACTIONS;

        assertThatIOException().isThrownBy(() -> replayTexts(text)).withMessageContainingAll("buy", "--skip-invalid");
        assertThat(cluster.listUsers()).hasSize(500);
        inputOptions = SKIP_INVALID;
        assertThat(replayTexts(text)).isEqualTo(new Result(499, 0, 0));
        actions = MORE_ACTIONS;
        assertThat(replayTexts(text)).isEqualTo(new Result(0, 0, 0));
        assertThat(cluster.listUsers()).doesNotHaveDuplicates().doesNotContain(507L);
    }

    @Test
    void timestampOfARowWithAnUnknownActionDoesNotAffectTheUnit() throws IOException {
        inputOptions = SKIP_INVALID;

        replayTexts("timestamp_ms,user,action\n1650000000000,1,like\n1650000000,2,buy\n,3,buy\n");

        assertThat(cluster.listUsers()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"user,clip,author", "clip,user"})
    void resumesInAClusterWithFurtherOrReorderedFeatures(String laterFeatures) throws IOException {
        String text = formatRows("user,clip,author,action", EVENT_COUNT, user -> user + "," + user % 7 + ",3,skip");
        features = List.of("user", "clip");
        interruptReplay(10_000, text);
        features = List.of(laterFeatures.split(","));

        replayTexts(text);

        assertEachUserWasSavedOnce();
    }

    @ParameterizedTest
    @ValueSource(strings = {"timestamp_ms,user,action\n1650000000000,USER,skip\n", "user,action\nUSER,skip\n"})
    void filesInAnotherOrderAreRefusedUntilTheReplayHasFinishedAndAreThenDuplicates(String template)
            throws IOException {
        String first = template.replace("USER", "1");
        String second = template.replace("USER", "2");
        maxBatchEvents = 1;
        interruptReplay(1, first, second);

        assertThatIOException().isThrownBy(() -> replayTexts(second, first)).withMessageContaining("another order");
        replayTexts(first, second);
        replayTexts(second, first);
        replayId = "second";
        replayTexts(second, first);

        assertThat(cluster.listUsers()).containsExactly(1L, 2L, 2L, 1L);
    }

    @Test
    void equalFilesWithDifferentPartitionValuesAreTrainedOnceInAnyOrder() throws IOException {
        var files = new ArrayList<Path>();
        for (String partition : List.of("user=1", "user=2")) {
            Path file = Files.createDirectory(directory.resolve(partition)).resolve("events.csv");
            files.add(Files.writeString(file, "action\nskip\n"));
        }

        for (List<Path> orderedFiles : List.of(files, files.reversed())) {
            try (SortedEvents history = loadFiles(orderedFiles)) {
                replayEvents(history);
            }
        }

        assertThat(cluster.listUsers()).containsExactly(1L, 2L);
    }

    @Test
    void refusesARunAfterAConcurrentOneHasStartedInAnotherOrder() throws IOException {
        String other = "user,action\n" + EVENT_COUNT + ",skip\n";
        runBeforeFirstBatch(/* hasEvents= */ false, _ -> interruptReplay(1, other, EVENTS));

        assertThatIOException().isThrownBy(() -> replayTexts(EVENTS, other)).withMessageContaining("another order");

        replayTexts(other, EVENTS);
        assertThat(cluster.listUsers().stream().sorted()).isEqualTo(listUsersBelow(EVENT_COUNT + 1));
    }

    @Test
    void sendsNoEventUnlessEverySourceFits() throws IOException {
        cluster.sourceLimit = 2;

        assertThatIOException().isThrownBy(() -> replayTexts(EVENTS)).withMessageContaining("tuvalu sources --remove");

        assertThat(cluster.batches).isEmpty();
        cluster.sourceLimit = 3;
        replayTexts(EVENTS);
        assertEachUserWasSavedOnce();
    }

    @Test
    void failsIfItsOffsetIsMovedBackWhileItRuns() throws IOException {
        cluster.beforeBatch = batch -> {
            if (cluster.listUsers().size() == 1_000) {
                cluster.rewindTo(1);
            }
        };
        assertThatIOException().isThrownBy(() -> replayTexts(REPEATED_EVENTS)).withMessageContaining("moved back");
        cluster.beforeBatch = _ -> {};

        assertThat(replayTexts(REPEATED_EVENTS)).isEqualTo(new Result(1_700, 0, 0));
    }

    @Test
    void refusesAReplayThatLacksOneOfItsOffsets() throws IOException {
        replayTexts(EVENTS);
        String name = cluster.sources.pollLastEntry().getKey();

        assertThatIOException()
                .isThrownBy(() -> replayTexts(EVENTS))
                .withMessageContainingAll(name, "--allow-lost-offsets");

        cluster.batches.removeIf(batch -> batch.getSource().getName().equals(name));
        allowsLostOffsets = true;
        replayTexts(EVENTS);
        assertEachUserWasSavedOnce();
    }

    @Test
    void afterALossOfOffsetsStartsOnlyAnInputThatIsNewerOrAllowed() throws IOException {
        String marker = SourceNames.formatLostOffsetsMarker(Instant.ofEpochMilli(START_MILLIS));
        String older = "timestamp_ms,user,action\n1650000000000,1,skip\n1650000002000,1,skip\n";
        interruptReplay(500, REPEATED_EVENTS);
        cluster.sources.put(marker, Source.newBuilder().setName(marker).build());

        for (String text : List.of(older, "user,action\n2,skip\n")) {
            assertThatIOException().isThrownBy(() -> replayTexts(text)).withMessageContaining("--allow-lost-offsets");
        }
        assertThat(replayTexts(REPEATED_EVENTS).savedCount()).isEqualTo(1_700);
        assertThat(replayTexts("timestamp_ms,user,action\n1650000002000,1,skip\n")
                        .savedCount())
                .isEqualTo(1);
        allowsLostOffsets = true;
        assertThat(replayTexts(older).savedCount()).isEqualTo(2);
    }

    @Test
    void sendsEachUserOfTheResponsiveFeatureThroughOneSource() throws IOException {
        features = List.of("tab", "user");
        responsiveFeature = "user";

        replayTexts(formatRows("tab,user,action", EVENT_COUNT, row -> row % 7 + "," + row % 100 + ",skip"));

        SetMultimap<Long, String> sourcesByUser = HashMultimap.create();
        for (SendEventsRequest batch : cluster.batches) {
            batch.getColumns(1)
                    .getIdsList()
                    .forEach(user -> sourcesByUser.put(user, batch.getSource().getName()));
        }
        assertThat(sourcesByUser.keySet()).hasSize(100);
        assertThat(sourcesByUser.entries()).hasSize(100);
    }

    /** Without a responsive feature, the stripes are those of release 0.2.0. */
    @ParameterizedTest
    @CsvSource({"'', user", "user, ''"})
    void resumesWithTheStripesOfItsStart(String initialFeature, String laterFeature) throws IOException {
        features = List.of("tab", "user");
        String events = formatRows("tab,user,action", EVENT_COUNT, user -> user % 7 + "," + user + ",skip");
        responsiveFeature = initialFeature;
        interruptReplay(40_000, events);

        responsiveFeature = laterFeature;
        replayTexts(events);
        cluster.loseBatches(0, 10, /* isUncertain= */ false);
        replayTexts(events);

        assertThat(replayTexts(events)).isEqualTo(new Result(0, 0, 0));
        assertEachUserWasSavedOnce();
    }

    @Test
    void refusesDifferentOffsetsWhoseStripesAreUnknown() throws IOException {
        features = List.of("tab", "user");
        String events = formatRows("tab,user,action", EVENT_COUNT, user -> user % 7 + "," + user + ",skip");
        replayTexts(events);
        cluster.rewindTo(cluster.batches.size() - 1);
        cluster.sources.replaceAll(
                (_, source) -> source.toBuilder().clearEpoch().build());
        responsiveFeature = "user";

        assertThatIOException().isThrownBy(() -> replayTexts(events)).withMessageContaining("one offset");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionAfterAnInsertedFeatureTrainsNothingAgain(boolean isOfPreviousRelease) throws IOException {
        String text = formatRows("user,clip,author,action", EVENT_COUNT, user -> user + ",7,3,skip");
        features = List.of("user", "clip");
        interruptReplay(10_000, text);
        removeSummariesIf(isOfPreviousRelease);
        features = List.of("author", "user", OPTIONAL_FEATURE, "clip");

        replayTexts(text);

        assertThat(replayTexts(text)).isEqualTo(Result.EMPTY);
        assertEachUserWasSavedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recognizesEqualNanosecondsInAnotherNotation(boolean isOfPreviousRelease) throws IOException {
        List<LongFunction<Object>> notations = List.of(
                nanos -> nanos,
                Instant.EPOCH::plusNanos,
                nanos -> BigDecimal.valueOf(nanos, 3),
                nanos -> BigDecimal.valueOf(nanos, 9));
        List<String> texts = notations.stream()
                .map(notation -> formatRows(
                        "timestamp,user,action",
                        1_000,
                        user -> notation.apply(START_MILLIS * 1_000_000 + user * 1_000_000_007) + "," + user + ",skip"))
                .toList();

        for (String firstText : texts) {
            cluster.sources.clear();
            cluster.batches.clear();
            interruptReplay(500, firstText);
            removeSummariesIf(isOfPreviousRelease);
            for (String text : texts.reversed()) {
                replayTexts(text);
            }

            assertThat(cluster.listUsers()).isEqualTo(listUsersBelow(1_000));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void interruptedReplayTrainsNothingAgainAfterAnUnsentRowHasChanged(boolean isOfPreviousRelease) throws IOException {
        String text = formatRows("user,action", 1_000, user -> user + ",skip");
        interruptReplay(500, text);
        removeSummariesIf(isOfPreviousRelease);

        assertThatIOException()
                .isThrownBy(() -> replayTexts(text.replace("999,skip", "999,like")))
                .withMessageContaining("No event was sent");
        replayTexts(text);

        assertThat(cluster.listUsers()).isEqualTo(listUsersBelow(1_000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"timestamp_ms", "unused"})
    void refusesAFinishedInputWithAChangedRemovedOrAddedRow(String firstColumn) throws IOException {
        String text =
                formatRows(firstColumn + ",user,action", 1_000, user -> (START_MILLIS + user) + "," + user + ",skip");
        replayTexts(text);

        for (String changed : List.of(
                text.replace(",0,skip", ",0,like"),
                text.replace(START_MILLIS + ",0,skip\n", ""),
                text + START_MILLIS + ",5000,skip\n")) {
            assertThatIOException().isThrownBy(() -> replayTexts(changed)).withMessageContaining("--replay-id");
        }

        assertThat(cluster.listUsers()).isEqualTo(listUsersBelow(1_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 2_000})
    void refusesAnInputWithoutTimestampsThatHasEverySavedRowAmongOthers(int rowCount) throws IOException {
        replayTexts(formatRows("user,action", rowCount, user -> user + ",skip"));

        for (String superset : List.of(
                formatRows("user,action", rowCount, user -> user + ",skip\n" + user + ",like"),
                formatRows("user,action", rowCount + 1, user -> (rowCount - user) + ",skip"))) {
            assertThatIOException().isThrownBy(() -> replayTexts(superset)).withMessageContaining("--replay-id");
        }

        assertThat(cluster.listUsers()).isEqualTo(listUsersBelow(rowCount));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 500, 2_500})
    void trainsUnrelatedInputsWithoutTimestampsThatShareManyRows(int userCount) throws IOException {
        var random = new Random(userCount);

        for (int input = 0; input < 30; input++) {
            assertThat(replayTexts(formatRows("user,action", 500, _ -> random.nextInt(userCount) + ",skip")))
                    .isEqualTo(new Result(500, 0, 0));
        }
    }

    @Test
    void refusesAGrownInputAfterAFeatureWasAdded() throws IOException {
        LongFunction<String> formatRow = user -> (START_MILLIS + user) + "," + user + ",skip";
        replayTexts(formatRows("timestamp_ms,user,action", 1_000, formatRow));
        features = List.of("user", OPTIONAL_FEATURE);

        assertThatIOException()
                .isThrownBy(() -> replayTexts(formatRows("timestamp_ms,user,action", 1_001, formatRow)))
                .withMessageContaining("--replay-id");
    }

    @Test
    void trainsAnotherInputOfEqualLengthAndEqualRowsBesideAnUnfinishedReplay() throws IOException {
        var random = new Random(1);
        LongFunction<String> drawRow = _ -> random.nextInt(10) + ",skip";
        interruptReplay(500, formatRows("user,action", 1_000, drawRow));

        assertThat(replayTexts(formatRows("user,action", 1_000, drawRow)).savedCount())
                .isEqualTo(1_000);
    }

    @Test
    void trainsTheUnsentRemainderOfAnInterruptedInput() throws IOException {
        interruptReplay(500, formatRows("user,action", 1_000, user -> user + ",skip"));

        replayTexts(formatRows("user,action", 500, row -> (500 + row) + ",skip"));

        assertThat(cluster.listUsers()).isEqualTo(listUsersBelow(1_000));
    }

    @Test
    void refusesAnInputThatAReplayOfThePreviousReleaseMayHaveHadWithUnknownFeatures() throws IOException {
        String text = "user,clip,a,b,c,d,e,action\n1,7,1,1,1,1,1,skip\n";
        features = List.of("user", "clip");
        replayTexts(text);
        features = List.of("a", "b", "c", "d", "e", "user", "clip");
        assertThat(replayTexts(text)).isEqualTo(Result.EMPTY);
        removeSummariesIf(true);

        assertThatIOException().isThrownBy(() -> replayTexts(text)).withMessageContaining("--allow-lost-offsets");
        allowsLostOffsets = true;
        assertThat(replayTexts(text).savedCount()).isEqualTo(1);
    }

    private void removeSummariesIf(boolean isOfPreviousRelease) {
        if (isOfPreviousRelease) {
            cluster.sources.replaceAll(
                    (_, source) -> source.toBuilder().clearState().build());
        }
    }

    @Test
    void dropsOnlyTheEventsThatPrecedeTheDeletionOfTheirId() throws IOException {
        deleteId("user", 1, START_MILLIS + 1);

        Result result = replayTexts(formatRows("timestamp_ms,user,action", 4, row -> (START_MILLIS + row) + ",1,skip"));

        assertThat(result).isEqualTo(new Result(2, 0, 2));
        assertThat(replayTexts("user,action\n1,skip\n2,skip\n")).isEqualTo(new Result(1, 0, 1));
        assertThat(cluster.listUsers()).containsExactly(1L, 1L, 2L);
    }

    @Test
    void filtersABatchAgainAfterAConcurrentDeletion() throws IOException {
        runBeforeFirstBatch(/* hasEvents= */ true, _ -> deleteId("user", 1, START_MILLIS));

        assertThat(replayTexts("user,action\n1,skip\n2,skip\n")).isEqualTo(new Result(1, 0, 1));
        assertThat(cluster.listUsers()).containsExactly(2L);
    }

    @Test
    @ExpectedToFail(
            value = "An event without a timestamp counts as older than every deletion",
            withExceptions = AssertionError.class)
    void trainsAReturnedUserFromAFileWithoutTimestamps() throws IOException {
        deleteId("user", 1, START_MILLIS);

        replayTexts("user,action\n1,like\n2,skip\n");

        assertThat(cluster.listUsers()).containsExactly(1L, 2L);
    }

    @Test
    void dropsTheEventsOfADeletedIdFromAGap() throws IOException {
        String text = formatRows("user,action", 1_000, user -> user + ",skip");
        replayTexts(text);
        cluster.loseBatches(0, 1, /* isUncertain= */ false);
        deleteId("user", 1, START_MILLIS);

        assertThat(replayTexts(text)).isEqualTo(new Result(499, 0, 1));
        assertThat(cluster.listUsers()).hasSize(999).doesNotContain(1L);
    }

    @Test
    void removesOnlyTheDeletedIdFromAList() throws IOException {
        features = List.of("user", "clip", "history");
        deleteId("clip", 7, START_MILLIS);

        replayTexts("user,clip,history,action\n1,1,7,skip\n2,1,8,skip\n");

        Column history = cluster.batches.getFirst().getColumns(2);
        assertThat(history.getIdCountsList()).containsExactly(0, 1);
        assertThat(history.getIdsList()).containsExactly(8L);
    }

    @Test
    void sendsEventsThatAreOlderThanTheRecordOfDeletionsOnlyOnRequest() throws IOException {
        String older = "timestamp_ms,user,action\n1650000000000,1,skip\n";
        cluster.deletions = DeletionSet.fromRecord(DeletionRecord.newBuilder()
                .setLatestTimestamp(START_MILLIS)
                .setTruncatedTimestamp(START_MILLIS)
                .build());

        assertThatIOException()
                .isThrownBy(() -> replayTexts(older))
                .withMessageContaining("--allow-unrecorded-deletions");
        replayTexts("timestamp_ms,user,action\n1650000000001,2,skip\n");
        allowsUnrecordedDeletions = true;
        replayTexts(older);

        assertThat(cluster.listUsers()).containsExactly(2L, 1L);
    }

    private void deleteId(String feature, long id, long timestampMillis) {
        Schema schema = Schema.fromConfig(ConfigFactory.defaultReference());
        var keys = RowKeys.newBuilder()
                .setFeatures(ByteString.copyFrom(new byte[] {(byte) schema.findFeature(feature)}))
                .addIds(id);
        cluster.deletions = cluster.deletions.mergeWith(DeletionSet.fromKeys(schema, keys.build(), timestampMillis));
    }

    private void runBeforeFirstBatch(boolean hasEvents, Consumer<SendEventsRequest> action) {
        cluster.beforeBatch = batch -> {
            if ((EventOutcomes.countEvents(batch) > 0) == hasEvents) {
                cluster.beforeBatch = _ -> {};
                action.accept(batch);
            }
        };
    }

    private void assertEachUserWasSavedOnce() {
        assertThat(cluster.listUsers().stream().sorted().toList()).isEqualTo(listUsersBelow(EVENT_COUNT));
    }

    private void interruptReplay(int savedCount, String... texts) {
        cluster.eventLimit = savedCount;
        assertThatThrownBy(() -> replayTexts(texts)).hasMessage("unreachable");
        cluster.eventLimit = Long.MAX_VALUE;
    }

    private Result replayTexts(String... texts) throws IOException {
        try (SortedEvents history = loadTexts(texts)) {
            return replayEvents(history);
        }
    }

    private Result replayEvents(SortedEvents history) throws IOException {
        return FileReplayer.replayEvents(
                history,
                new FileReplayer.Options(
                        replayId, Double.POSITIVE_INFINITY, allowsLostOffsets, allowsUnrecordedDeletions),
                cluster);
    }

    private SortedEvents loadTexts(String... texts) throws IOException {
        var files = new ArrayList<Path>();
        for (String text : texts) {
            files.add(Files.writeString(Files.createTempFile(directory, "events", ""), text));
        }
        return loadFiles(files);
    }

    private SortedEvents loadFiles(List<Path> files) throws IOException {
        var schema = new EventSchema(
                TestSchemas.createSchema(features, actions).features().stream()
                        .map(feature -> feature.toBuilder()
                                .setRequestSide(List.of("tab", "user").contains(feature.getName()))
                                .setMaxIds(feature.getName().equals("history") ? 4 : 0)
                                .setTable(feature.getName().equals("history") ? "clip" : "")
                                .setOptional(feature.getName().equals(OPTIONAL_FEATURE))
                                .setResponsive(feature.getName().equals(responsiveFeature))
                                .build())
                        .toList(),
                actions,
                List.of(),
                Map.of(),
                maxBatchEvents);
        return SortedEvents.loadFiles(files, schema, inputOptions);
    }

    private static List<Long> listUsersBelow(long end) {
        return LongStream.range(0, end).boxed().toList();
    }

    private static String formatRows(String header, int rowCount, LongFunction<String> formatRow) {
        return LongStream.range(0, rowCount).mapToObj(formatRow).collect(Collectors.joining("\n", header + "\n", "\n"));
    }
}
