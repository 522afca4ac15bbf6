package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.CheckpointRequest;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.simulation.history.ShardHistory;
import dev.tuvalu.snapshot.rollback.ModelRollback;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The command's code against a simulated cluster. The expected event counts come from the committed event logs alone. */
class RollbackTest {
    private static final KeyRange ALL_KEYS = KeyRange.newBuilder()
            .setMaxHash(-1)
            .setSegmentCount(1)
            .setEndSegment(1)
            .build();

    @TempDir
    Path directory;

    private final RangeSet<Long> undoneMillis = TreeRangeSet.create();
    private Scenario scenario;
    private History history;

    @ParameterizedTest
    @ValueSource(strings = {"1h", "1s"})
    void rowsNetworkAndDemotionsEqualThoseBeforeTheBadEvents(String checkpointInterval) throws IOException {
        startScenario(
                ClusterSpec.DEFAULT,
                "checkpoint.interval=" + checkpointInterval,
                "log.retention=8s",
                "log.ledger_max_age=1s");
        scenario.trainRange(0, 300);
        scenario.simulator.runFor(ofSeconds(3));
        Map<RowKey, RowValue> rows = readRows();
        ByteString network = history.getEncodedNetwork(Long.MAX_VALUE);
        long[] demotions = readDemotions(7);
        Instant to = readTime();
        scenario.trainRange(290, 320);
        SendEventsRequest skips = scenario.requests
                .createBatch(7, 7, 7)
                .setActions(ByteString.copyFrom(new byte[3]))
                .build();
        scenario.cluster.awaitResult(scenario.traffic.sendBatch(skips), Scenario.TIMEOUT);
        scenario.simulator.runFor(ofSeconds(3));
        assertThat(readDemotions(7)).isNotEqualTo(demotions);

        ModelRollback.Result result = rollBack(to, readTime());
        scenario.cluster.awaitResult(
                scenario.cluster.getClient().sendEvents(scenario.cluster.getNode("ingest-0"), skips), Scenario.TIMEOUT);
        scenario.simulator.runFor(ofSeconds(1));

        assertThat(result).isEqualTo(new ModelRollback.Result(4 * 31, 0));
        assertThat(readRows()).isEqualTo(rows);
        assertThat(history.getEncodedNetwork(Long.MAX_VALUE)).isEqualTo(network);
        assertThat(readDemotions(7)).isEqualTo(demotions);
        assertThat(new SimulatedModel(scenario)
                        .readLifecycle()
                        .collectDeletions()
                        .getSize())
                .isZero();
    }

    @Test
    void dormantRowsReturn() throws IOException {
        startScenario(
                ClusterSpec.DEFAULT.withDormantRows(),
                "checkpoint.interval=1s",
                "log.retention=8s",
                "log.ledger_max_age=1s");
        LongStream.range(0, 10).forEach(index -> scenario.trainRange(100 * index, 100 * index + 100));
        scenario.trainRange(0, 30);
        long promotionVersion = history.getShard(0).getHead();
        scenario.simulator.runFor(ofSeconds(5));
        scenario.trainRange(100, 130);
        Map<RowKey, RowValue> rows = readRows();
        assertThat(scenario.cluster.listNodes(Role.TRAINER).stream()
                        .flatMap(node -> node.getAdmin().getStatus().getShardsList().stream())
                        .mapToLong(ShardStatus::getDormantRowCount)
                        .sum())
                .isPositive();
        Instant to = readTime();
        var request =
                CheckpointRequest.newBuilder().setMaxVersion(history.getShard(0).getHead());
        LongStream.range(2, 16).forEach(index -> scenario.trainRange(100 * index, 100 * index + 100));
        scenario.simulator.runFor(ofSeconds(3));
        assertThat(new SimulatedModel(scenario).readCheckpoint(request.build()).getOldestVersion())
                .isGreaterThan(promotionVersion);

        rollBack(to, readTime());

        assertThat(readRows()).isEqualTo(rows);
    }

    @Test
    void rowsThatBadEventsHaveEvictedReturn() throws IOException {
        startScenario(ClusterSpec.DEFAULT, "table.max_rows=400");
        scenario.trainRange(0, 100);
        Map<RowKey, RowValue> rows = readRows();
        Instant to = readTime();
        LongStream.range(1, 4).forEach(index -> scenario.trainRange(100 * index, 100 * index + 100));

        rollBack(to, readTime());

        assertThat(readRows()).isEqualTo(rows);
    }

    @Test
    void eventsCountOnceAlthoughTheShardsAreAtDifferentPositionsInsideAnEntry() throws IOException {
        startScenario(ClusterSpec.DEFAULT, "trainer.step_size=3KiB");
        String slowOwner = scenario.cluster.getView().getShard(0).getOwner();
        scenario.simulator
                .getLedgerStore()
                .getConditions()
                .setExtraDelay(scenario.cluster.getNode(slowOwner).getProcess(), ofMillis(15));
        scenario.sendBatch(LongStream.range(0, 500).toArray());
        Instant to = readTime();
        LongStream.range(0, 6).forEach(id -> scenario.sendBatch(id));
        Instant resumeAt = readTime();
        var model = new SimulatedModel(scenario);
        model.beforeOperation = operation -> {
            if (operation.getRestorePhase() == RowOperation.RestorePhase.RESTORE_PHASE_BEGIN) {
                scenario.sendBatch(LongStream.range(500, 1000).toArray());
                for (int index = 0; index < 3; index++) {
                    var _ = scenario.traffic.sendBatch(
                            scenario.requests.drawBatch(100).build());
                }
            }
        };

        rollBack(model, to, resumeAt);

        assertGoodEventsCountOnce();
        assertThat(history.getEvents().listLoggedBatches(_ -> true).stream()
                        .filter(batch -> batch.stored().getRetraining().getOmittedShardsCount() > 0)
                        .map(batch -> batch.events().getSize()))
                .anyMatch(eventCount -> eventCount % 100 != 0);
    }

    @Test
    void deletionBetweenTheReadOfAnEventAndItsCopyStays() throws IOException {
        startScenario(ClusterSpec.DEFAULT);
        Instant to = readTime();
        Instant resumeAt = runAndReadTime(100);
        scenario.trainRange(0, 10);
        var model = new SimulatedModel(scenario);
        model.beforeAppend = () -> {
            model.beforeAppend = () -> {};
            new LifecycleFixture(directory, scenario).deleteUsers(0, 5);
        };

        rollBack(model, to, resumeAt);

        assertThat(new LifecycleFixture(directory, scenario).listUsers()).containsExactly(5L, 6L, 7L, 8L, 9L);
        assertGoodEventsCountOnce();
    }

    /** The numbers select the rows 6; 5 and 6; 6 and 7; 2002 and 2003; 0 and 2001; and 3. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void deletedRowsOfANumericFeatureStayAbsent(boolean isOptional, boolean deletesDuringRollback) throws IOException {
        startScenario(
                ClusterSpec.DEFAULT,
                "model.features=[user,duration]",
                "features.duration={type=number,optional=%s}".formatted(isOptional));
        Instant to = readTime();
        Instant resumeAt = runAndReadTime(100);
        SendEventsRequest.Builder batch = scenario.requests.createBatch(1, 2, 3, 4, 5, 6);
        batch.getColumnsBuilder(1).clearNumbers().addAllNumbers(List.of(63.0, 40.0, 100.0, -5.0, -0.5, 7.0));
        scenario.cluster.awaitResult(scenario.traffic.sendBatch(batch.build()), Scenario.TIMEOUT);
        scenario.simulator.runFor(ofSeconds(1));
        var model = new SimulatedModel(scenario);
        model.beforeAppend = () -> {
            model.beforeAppend = () -> {};
            scenario.cluster.awaitResult(
                    scenario.traffic.deleteRows("duration", List.of(0L, 6L, 2002L, 2003L)), Scenario.TIMEOUT);
        };
        if (!deletesDuringRollback) {
            model.beforeAppend.run();
        }

        rollBack(model, to, resumeAt);

        assertThat(readRows().keySet())
                .filteredOn(key -> key.feature() == history.getSchema().findTable("duration"))
                .extracting(RowKey::id)
                .containsExactlyInAnyOrder(3L, 5L, 7L, 2001L);
        assertGoodEventsCountOnce();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows", "copies", "finish"})
    void interruptedRollbackIsReportedLetsTrainingContinueAndCanBeRepeated(String phase) throws IOException {
        startScenario(ClusterSpec.DEFAULT);
        scenario.traffic.start();
        startDeletions();
        Instant to = runAndReadTime(1000);
        Instant resumeAt = runAndReadTime(1000);
        runAndReadTime(1000);
        var model = new SimulatedModel(scenario);
        model.beforeOperation = operation -> interruptIf(
                phase.equals("rows") ? operation.getRestoreSequence() == 3 : operation.getFinalSequencesCount() > 0);
        var hasAppended = new AtomicBoolean();
        model.beforeAppend = () -> interruptIf(hasAppended.getAndSet(true) && phase.equals("copies"));
        assertThatThrownBy(() -> rollBack(model, to, resumeAt)).hasMessage("Interrupted");

        Token token = scenario.sendBatch(1);
        scenario.cluster.runUntil("the training continues", () -> history.isTrained(token), ofSeconds(17));
        Instant incompleteTime = runAndReadTime(2000);
        assertThat(model.reportsIncompleteRestore()).isTrue();
        assertThatThrownBy(() -> rollBack(incompleteTime, runAndReadTime(100)))
                .hasMessageContainingAll("--allow-incomplete", "The model is unchanged");
        rollBack(to, resumeAt);

        assertThat(model.reportsIncompleteRestore()).isFalse();
        assertGoodEventsCountOnce();
    }

    @Test
    void commandThatOutlastsThePauseChangesNoFurtherRow() throws IOException {
        startScenario(ClusterSpec.DEFAULT);
        scenario.traffic.start();
        Instant to = runAndReadTime(500);
        Instant resumeAt = runAndReadTime(500);
        var model = new SimulatedModel(scenario);
        model.beforeOperation = operation -> scenario.simulator.runFor(ofSeconds(operation.hasDenseModel() ? 17 : 0));

        assertThatThrownBy(() -> rollBack(model, to, resumeAt))
                .hasMessageContainingAll("has resumed its training", "--to " + to, "--resume-at " + resumeAt);

        new ModelRollback(
                        new SimulatedModel(scenario),
                        new ModelRollback.Options(readTime(), runAndReadTime(100), /* allowIncomplete= */ true),
                        scenario.simulator.getRandom())
                .rollBackModel();
        assertThat(model.reportsIncompleteRestore()).isFalse();
    }

    @Test
    void laterRollbackSupersedesOneThatIsStillSendingCopies() throws IOException {
        startScenario(ClusterSpec.DEFAULT);
        scenario.traffic.start();
        Instant to = runAndReadTime(500);
        Instant resumeAt = runAndReadTime(500);
        runAndReadTime(500);
        var model = new SimulatedModel(scenario);
        model.beforeAppend = () -> {
            model.beforeAppend = () -> {};
            LifecycleFixture.runUnchecked(() -> rollBack(to, resumeAt));
        };

        assertThatThrownBy(() -> rollBack(model, to, resumeAt)).hasMessageContaining("superseded");

        assertGoodEventsCountOnce();
    }

    @Test
    void rollbackOverAnEarlierOneKeepsItsEventsUndoneOrIsRefused() throws IOException {
        startScenario(ClusterSpec.DEFAULT);
        scenario.traffic.start();
        startDeletions();
        List<Instant> times =
                LongStream.range(0, 6).mapToObj(_ -> runAndReadTime(500)).toList();
        rollBack(times.get(2), times.get(3));

        assertThatThrownBy(() -> rollBack(times.get(4), times.get(5)))
                .hasMessageContainingAll("has undone events from " + times.get(2), "The model is unchanged");
        assertThatThrownBy(() -> rollBack(times.get(0), readTime().plusSeconds(60)))
                .hasMessageContainingAll("ahead of the ingest nodes' clock", "The model is unchanged");
        rollBack(times.get(0), times.get(1));

        assertGoodEventsCountOnce();
    }

    @Test
    void rollbackUndoesAnImportInItsPeriodAndCrossesNoOtherImportOrRestore() throws IOException {
        startScenario(ClusterSpec.DEFAULT);
        var fixture = new LifecycleFixture(directory, scenario);
        scenario.trainRange(0, 10);
        Map<RowKey, RowValue> rows = readRows();
        Instant to = readTime();
        Instant beforeImport = runAndReadTime(100);
        var imported = new RowValuesBuilder(history.getSchema().getTableDimension() + 1);
        imported.addRow(0, 3, new short[history.getSchema().getTableDimension() + 1], 0, 0, 0);
        new SimulatedModel(scenario)
                .sendOperation(RowOperation.newBuilder()
                        .setWrittenRows(imported.takeRows())
                        .build());

        assertThatThrownBy(() -> rollBack(to, beforeImport)).hasMessageContainingAll("An import ran", "unchanged");
        rollBack(to, readTime());
        assertThat(readRows()).isEqualTo(rows);

        fixture.restoreSnapshot(fixture.takeSnapshot());
        assertThatThrownBy(() -> rollBack(to, readTime())).hasMessageContainingAll("A restore ran", "unchanged");
    }

    @Test
    void rollbackKeepsTheCurrentSchemaAndTrainsEventsOfEverySchemaAgain() throws IOException {
        ClusterSpec spec = ClusterSpec.DEFAULT;
        var cluster =
                new SimulatedCluster(1, spec, ClusterVersions.OWN_RELEASE, SchemaTraffic.listFinalOverrides(spec));
        cluster.getSimulator().synchronizeClocks();
        scenario = new Scenario(cluster);
        history = cluster.getHistory();
        scenario.traffic.start();
        Instant to = runAndReadTime(500);
        Instant resumeAt = runAndReadTime(500);
        runAndReadTime(500);
        var changes = new SchemaTraffic(cluster, scenario.traffic, spec);
        changes.start();
        cluster.runUntil("the last schema change", changes::isFinished, Scenario.TIMEOUT);
        runAndReadTime(1000);

        rollBack(to, resumeAt);

        scenario.traffic.stop();
        scenario.simulator.runFor(ofMillis(500));
        // The rows of "hour" have a TTL of 2 s.
        assertThat(assertRowCounts())
                .anyMatch(key -> key.feature() == history.getSchema().findTable("hour"));
        assertGoodEventsCountOnce();
        assertThat(cluster.listNodes()).extracting(SimulatedNode::getSchema).containsOnly(history.getSchema());
    }

    @Test
    void statesAreRetainedForLogRetentionAcrossATakeoverAndThenDeleted() throws IOException {
        startScenario(ClusterSpec.DEFAULT, "log.retention=20s", "checkpoint.interval=1s", "log.ledger_max_age=1s");
        scenario.trainRange(0, 10);
        Instant expired = runAndReadTime(1000);
        Instant retained = runAndReadTime(20_000);
        Map<RowKey, RowValue> rows = readRows();
        scenario.trainRange(0, 20);
        scenario.restartNodes(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(18));

        assertThatThrownBy(() -> rollBack(expired, readTime()))
                .hasMessageContainingAll("is no longer retained", "unchanged");
        assertThatThrownBy(() -> new SimulatedModel(scenario)
                        .readCheckpoint(CheckpointRequest.newBuilder()
                                .setMaxVersion(history.getShard(0).getHeadBefore(expired.toEpochMilli() * 1_000_000))
                                .build()))
                .hasMessageContaining("no longer retains");
        rollBack(retained, readTime());
        assertThat(readRows()).isEqualTo(rows);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("rollback.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void goodEventsCountOnceUnderRandomFaults(long seed) {
        ClusterSpec spec = ClusterSpec.drawSpec(new SplittableRandom(seed).split());
        boolean hasDisks = spec.overrides().contains("table.max_disk=64MiB");
        // No row may expire or be evicted.
        startScenario(
                seed,
                hasDisks ? spec : spec.withOverrides("table.max_memory=0"),
                "features.clip.ttl=30d",
                "table.max_rows=0");
        scenario.traffic.start();
        new SourceTraffic(scenario.cluster, scenario.traffic).start();
        startDeletions();
        Instant to = runAndReadTime(2000);
        var faults = new ClusterFaults(scenario.cluster, ofMillis(700), ofSeconds(2));
        long faultEndNanos = scenario.simulator.getNanos() + ofSeconds(15).toNanos();
        scenario.simulator.schedule(ofSeconds(15), faults::stopFaults);
        Instant resumeAt = runAndReadTime(1500);
        runAndReadTime(1500);

        for (boolean isDone = false; !isDone; ) {
            long startNanos = scenario.simulator.getNanos();
            try {
                rollBack(to, resumeAt);
                isDone = true;
            } catch (IOException error) {
                assertThat(startNanos).as("%s", error).isLessThan(faultEndNanos);
            }
        }

        scenario.cluster.runUntil(
                "the faults end", () -> scenario.simulator.getNanos() > faultEndNanos, Scenario.TIMEOUT);
        assertGoodEventsCountOnce();
    }

    private void startScenario(ClusterSpec spec, String... overrides) {
        startScenario(1, spec, overrides);
    }

    private void startScenario(long seed, ClusterSpec spec, String... overrides) {
        scenario = Scenario.startWithSynchronizedClocks(
                seed, spec.withOverrides("log.retention=15m").withOverrides(overrides));
        history = scenario.cluster.getHistory();
    }

    /** Each user has an event, is deleted after its acknowledgement, and may have another after that of the deletion. */
    private void startDeletions() {
        var nextId = new AtomicLong(1L << 40);
        scenario.traffic.repeatAction(ofMillis(150), () -> {
            long id = nextId.getAndIncrement();
            var _ = scenario.traffic
                    .sendBatch(scenario.requests.createBatch(id).build())
                    .thenRun(() -> scenario.simulator.schedule(ofMillis(id % 7 * 200), () -> deleteUser(id)));
        });
    }

    private void deleteUser(long id) {
        var _ = scenario.traffic.deleteRows("user", List.of(id)).thenRun(() -> {
            if (id % 2 == 0) {
                var _ = scenario.traffic.sendBatch(
                        scenario.requests.createBatch(id).build());
            }
        });
    }

    private static void interruptIf(boolean condition) {
        if (condition) {
            throw new IllegalStateException("Interrupted");
        }
    }

    /** Returns a time after that of every committed entry. */
    private Instant readTime() {
        return runAndReadTime(2);
    }

    private Instant runAndReadTime(long millis) {
        scenario.simulator.runFor(ofMillis(millis));
        return Instant.ofEpochMilli(scenario.simulator.getNanos() / 1_000_000);
    }

    private ModelRollback.Result rollBack(Instant to, Instant resumeAt) throws IOException {
        return rollBack(new SimulatedModel(scenario), to, resumeAt);
    }

    private ModelRollback.Result rollBack(SimulatedModel model, Instant to, Instant resumeAt) throws IOException {
        ModelRollback.Result result = new ModelRollback(
                        model, new ModelRollback.Options(to, resumeAt, false), scenario.simulator.getRandom())
                .rollBackModel();
        undoneMillis.add(Range.closedOpen(to.toEpochMilli(), resumeAt.toEpochMilli()));
        return result;
    }

    private Map<RowKey, RowValue> readRows() {
        var rows = new HashMap<RowKey, RowValue>();
        for (int shard = 0; shard < history.getSchema().shardCount(); shard++) {
            rows.putAll(history.getShard(shard)
                    .getRows(ALL_KEYS, history.getShard(shard).getHead()));
        }
        return rows;
    }

    private long[] readDemotions(long user) {
        long hash = KeyBatch.hashKey(history.getSchema().findTable("user"), user);
        ShardHistory shard =
                history.getShard(KeyBatch.selectShard(hash, history.getSchema().shardCount()));
        return shard.getDemotions(hash, shard.getHead());
    }

    private void assertGoodEventsCountOnce() {
        scenario.traffic.stop();
        scenario.simulator.runFor(ofSeconds(2));
        scenario.verifyConvergence();
        assertRowCounts();
        assertThat(history.getDenseEventCount())
                .isEqualTo(listGoodBatches().stream()
                        .mapToLong(batch -> batch.events().getSize())
                        .sum());
    }

    /** Requires the exact count of each row that cannot have expired, and at most that count of the others. Returns the former. */
    private Set<RowKey> assertRowCounts() {
        Multiset<RowKey> expectedCounts = countGoodEvents();
        Map<RowKey, Long> counts = Maps.transformValues(readRows(), RowValue::eventCount);
        Set<RowKey> expirableKeys = findExpirableKeys();
        expirableKeys.forEach(key ->
                assertThat(counts.getOrDefault(key, 0L)).as("%s", key).isLessThanOrEqualTo(expectedCounts.count(key)));
        Set<RowKey> exactKeys = Sets.difference(expectedCounts.elementSet(), expirableKeys);
        assertThat(Maps.difference(
                        Maps.filterKeys(counts, key -> !expirableKeys.contains(key)),
                        Maps.asMap(exactKeys, key -> (long) expectedCounts.count(key))))
                .hasToString("equal");
        return exactKeys;
    }

    /** Returns the rows that have had no good event, original or copied, for longer than their TTL at some time. */
    private Set<RowKey> findExpirableKeys() {
        var liveMillisByKey = new HashMap<RowKey, RangeSet<Long>>();
        history.getEvents().getBatchesByUnixMillis().forEach((millis, batch) -> {
            if (!undoneMillis.contains(millis)) {
                for (RowKey key : batch.listEventKeys(history.getSchema(), history.getModelSettings())) {
                    long ttlMillis =
                            history.getSchema().getFeature(key.feature()).ttl().toMillis();
                    liveMillisByKey
                            .computeIfAbsent(key, _ -> TreeRangeSet.create())
                            .add(Range.closedOpen(millis, millis + ttlMillis));
                }
            }
        });
        long nowMillis = scenario.simulator.getNanos() / 1_000_000;
        return Set.copyOf(Maps.filterValues(
                        liveMillisByKey,
                        liveMillis -> liveMillis.asRanges().size() > 1
                                || liveMillis.span().upperEndpoint() <= nowMillis)
                .keySet());
    }

    private List<CommittedBatch> listGoodBatches() {
        return history.getEvents().listLoggedBatches(millis -> !undoneMillis.contains(millis)).stream()
                .filter(batch -> !batch.stored().hasRetraining())
                .toList();
    }

    /** Counts each row's good events since its last deletion. */
    private Multiset<RowKey> countGoodEvents() {
        var deletionsByKey = new HashMap<RowKey, CommittedBatch>();
        for (CommittedBatch batch : history.getEvents().listLoggedBatches(_ -> true)) {
            RowKey.listKeys(batch.operation().getDeletedKeys()).forEach(key -> deletionsByKey.put(key, batch));
        }
        Multiset<RowKey> counts = HashMultiset.create();
        for (CommittedBatch batch : listGoodBatches()) {
            batch.listEventKeys(history.getSchema(), history.getModelSettings()).stream()
                    .filter(key -> !deletionsByKey.containsKey(key)
                            || batch.endOffset()
                                    > deletionsByKey
                                            .get(key)
                                            .stored()
                                            .getOperation()
                                            .getAfterOffsets(batch.partition()))
                    .forEach(counts::add);
        }
        return counts;
    }
}
