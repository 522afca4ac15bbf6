package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.proto.DormantImage;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.RowFiles;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.dormant.DormantDigest;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.dormant.DormantDisk.Limits;
import dev.tuvalu.table.dormant.DormantDisk.Threads;
import dev.tuvalu.table.dormant.DormantImages;
import dev.tuvalu.table.dormant.DormantRead;
import dev.tuvalu.table.dormant.DormantSegment;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.FileLayout;
import dev.tuvalu.table.eviction.DormantInput;
import dev.tuvalu.table.eviction.DormantLoader;
import dev.tuvalu.table.eviction.MemoryShare;
import dev.tuvalu.table.eviction.RowLimit;
import dev.tuvalu.table.memory.CacheLimits;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.OperationEncoder;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.testkit.SimulatedRowFiles;
import dev.tuvalu.testkit.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares an owner and a replica whose rows are mostly on slow disks with a table that has all of them in memory. */
class TieredTableTest {
    private static final int MEMORY_CAPACITY = 200;
    private static final int ID_COUNT = 3000;
    private static final List<Key> ALL_KEYS = Stream.of(0, 1)
            .flatMap(feature -> TestShard.createKeys(feature, 0, ID_COUNT).stream())
            .toList();

    @AutoClose
    private final TestShard reference = new TestShard(UpdateEncoding.ABSOLUTE);

    private final Simulator simulator = new Simulator(1);
    private final EventLoop loop = simulator
            .startProcess("node", ConfigFactory.load(), 1, _ -> {})
            .getContext()
            .controlLoop();
    private final SimulatedRowFiles ownerFiles = new SimulatedRowFiles();
    private final TableMemory ownerMemory = createMemory(ownerFiles);
    private final ShardTable owner = createTable(ownerMemory, true);
    private final ShardTable replica = createTable(createMemory(new SimulatedRowFiles()), false);
    private final StepEncoder encoder = new StepEncoder(reference.schema, reference.settings);
    private final OperationEncoder operations = new OperationEncoder(reference.schema, reference.settings);
    private final DormantLoader loader = new DormantLoader(reference.schema, loop.getRandom());
    private long rowCapacity = Long.MAX_VALUE;

    TieredTableTest() throws IOException {
        encoder.setMemoryCapacity(MEMORY_CAPACITY);
        operations.setMemoryCapacity(MEMORY_CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void hasTheRowsOfATableInMemoryThroughTrainingDeletionsAndRestores(long seed) {
        var random = new SplittableRandom(seed);
        List<RowOperation> snapshot = List.of();
        for (int round = 0; round < 120; round++) {
            reference.clockMillis += 10;
            List<Key> keys = random.ints(random.nextInt(random.nextInt(8) == 0 ? 900 : 60), 0, ALL_KEYS.size())
                    .distinct()
                    .mapToObj(ALL_KEYS::get)
                    .toList();
            if (round == 50) {
                snapshot = readSnapshot();
            } else if (round == 90) {
                snapshot.forEach(this::commitOperation);
            } else if (random.nextInt(6) == 0) {
                commitOperation(createDeletion(keys));
            } else {
                trainKeys(keys);
            }
            simulator.runFor(Duration.ofMillis(random.nextInt(random.nextInt(10) == 0 ? 4000 : 20)));
            if (round % 10 == 0) {
                assertEqualRows();
            }
            assertThat(owner.getRowCount() - owner.getDormantRowCount())
                    .isLessThanOrEqualTo(4L * new MemoryShare(MEMORY_CAPACITY, 4).getPeakCount());
        }
        assertThat(owner.getDormantRowCount()).isGreaterThan(5 * MEMORY_CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void importedCopyFollowsTheOwnerThroughAppendsAndMerges(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        Lists.partition(ALL_KEYS, 1000).forEach(this::trainKeys);
        TableMemory memory = createMemory(new SimulatedRowFiles());
        TableLayout layout = replica.getLayout();
        ShardTable imported = ShardTable.createUnloaded(layout, memory, memory.createTier(0, layout));
        int recentRemovalCount = 0;
        for (int round = 0; round < 300; round++) {
            reference.clockMillis += 10;
            // Most keys alternate between memory and the recent level, and the others deplete the base.
            EncodedStep step = trainKeys(IntStream.range(0, 40)
                    .mapToObj(_ -> ALL_KEYS.get(random.nextInt(random.nextInt(4) == 0 ? ALL_KEYS.size() : 500)))
                    .distinct()
                    .toList());
            imported.applyStep(
                    owner.getMinVersion(), reference.clockMillis, step.rows(), step.optimizer(), step.dormant());
            recentRemovalCount +=
                    step.dormant().getRemovedLevels().toStringUtf8().chars().sum();
            if (random.nextInt(10) == 0 || round >= 296) {
                importSegment(imported, round % 4);
            }
            simulator.runFor(Duration.ofMillis(random.nextInt(random.nextInt(20) == 0 ? 4000 : 20)));
        }

        assertThat(recentRemovalCount).isGreaterThan(1000);
        assertEqualRows();
        assertThat(readRows(imported, ALL_KEYS).getWeights())
                .isEqualTo(readRows(owner, ALL_KEYS).getWeights());
        assertThat(digestDormantRows(imported)).isEqualTo(digestDormantRows(owner));
    }

    @Test
    void writesEachDemotedRowAFewTimesHoweverLargeTheFilesAre() {
        encoder.setMemoryCapacity(4000);
        trainKeys(TestShard.createKeys(1, 0, 80_000));
        awaitFiles();
        DormantDisk disk = owner.getDormantTier().getDisk();
        long previousBytes = disk.getWrittenBytes();

        Lists.partition(TestShard.createKeys(0, 0, 30_000), 200).forEach(this::trainKeys);
        awaitFiles();

        // With one file per segment, the factor would be 90.
        assertThat(disk.getWrittenBytes() - previousBytes)
                .isLessThan(16L * 30_000 * owner.getLayout().getRowBytes());
    }

    @Test
    void firstDemotionsLeaveMostRowsInMemory() {
        encoder.setMemoryCapacity(40_000);

        Lists.partition(TestShard.createKeys(1, 0, 42_000), 200).forEach(this::trainKeys);

        assertThat(owner.getRowCount() - owner.getDormantRowCount()).isBetween(38_000L, 40_000L);
    }

    @Test
    void demotesRowsWithOneEventBeforeSlightlyIdlerRowsWithMany() {
        List<Key> frequentKeys = TestShard.createKeys(1, 0, 20);
        IntStream.range(0, 100).forEach(_ -> trainKeys(frequentKeys));
        reference.clockMillis += 100;
        trainKeys(TestShard.createKeys(1, 100, 270));
        reference.clockMillis += 100;

        Lists.partition(TestShard.createKeys(1, 300, 340), 10).forEach(this::trainKeys);

        assertThat(owner.getDormantRowCount()).isGreaterThan(40);
        assertThat(Arrays.copyOf(TestShard.readRows(owner, frequentKeys).getPresence(), 20))
                .containsOnly(true);
    }

    @Test
    void cachedRowOutlastsTheRewriteOfItsFile() {
        Key key = findUncachedKey();
        readRows(replica, List.of(key));

        commitOperation(createDeletion(
                ALL_KEYS.stream().filter(other -> !other.equals(key)).toList()));
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(findRow(replica, key).needsDisk()).isFalse();
        assertEqualRows();
    }

    @Test
    void rowThatIsDeletedDuringItsReadIsNotCached() {
        Key key = findUncachedKey();
        DormantRead read = findRow(replica, key);

        commitOperation(createDeletion(List.of(key)));
        readFromDisk(replica, read);

        assertThat(read.getResult().getCount()).isOne();
        assertEqualRows(List.of(key));
    }

    @Test
    void importInvalidatesTheCachedRows() {
        Key key = findUncachedKey();
        readRows(replica, List.of(key));
        RowOperation deletion = createDeletion(List.of(key));
        DormantInput input = awaitResult(loader.loadForOperation(owner, deletion, getLimit()));
        applyStep(
                operations
                        .encodeOperation(owner, deletion, input, 0, rowCapacity, loop.getRandom())
                        .step(),
                owner);

        IntStream.range(0, 4).forEach(segment -> importSegment(replica, segment));

        assertThat(readRows(replica, List.of(key)).getPresence()[0]).isFalse();
    }

    @Test
    void cachedRowIsNotReadAtAVersionBeforeItsDemotion() {
        trainKeys(TestShard.createKeys(0, 0, ID_COUNT));
        long version = replica.getMinVersion();

        List<Key> keys = TestShard.createKeys(1, 0, 1000);
        trainKeys(keys);

        for (Key key : keys) {
            DormantRead read = replica.getDormantTier().findRow(hashKey(key), key.feature(), version);
            readFromDisk(replica, read);
            assertThat(read.getResult().getCount()).isZero();
        }
    }

    @Test
    void writesNoFileWhileTheRowsFitInMemory() {
        trainKeys(TestShard.createKeys(1, 0, MEMORY_CAPACITY));
        trainKeys(TestShard.createKeys(1, 0, MEMORY_CAPACITY));
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(ownerFiles.getContents()).isEmpty();
    }

    @Test
    void countsNoMemoryForTheSummariesOfReplacedFiles() {
        Lists.partition(ALL_KEYS, 100).forEach(this::trainKeysIntoFiles);
        assertThat(ownerFiles.getContents().keySet()).hasSizeGreaterThan(40);
        long usedBytes = ownerMemory.getUsedBytes();

        simulator.runFor(Duration.ofSeconds(5));

        assertThat(ownerFiles.getContents().keySet()).hasSize(countCurrentFiles());
        assertThat(ownerMemory.getUsedBytes()).isEqualTo(usedBytes);
    }

    @Test
    void exportOfASegmentDoesNotWaitForTheThreadsThatWrite() {
        trainKeys(ALL_KEYS);
        DormantTier tier = owner.getDormantTier();

        var export =
                tier.getImages().addRows(tier.getImages().exportImages(0, true).getFirst(), true);
        simulator.runFor(Duration.ofMillis(10));

        assertThat(ownerFiles.getContents()).isEmpty();
        assertThat(export).isCompleted();
    }

    @Test
    void deletesOldFilesThatReturnWhileTheNodeRuns() {
        Lists.partition(ALL_KEYS, 1000).forEach(this::trainKeysIntoFiles);
        simulator.runFor(Duration.ofSeconds(1));
        var oldFiles = new HashMap<>(ownerFiles.getContents());
        simulator.runFor(Duration.ofSeconds(5));
        ownerFiles.getContents().putAll(oldFiles);
        assertThat(ownerFiles.getContents().keySet()).hasSizeGreaterThan(countCurrentFiles());

        simulator.runFor(Duration.ofMinutes(1));

        assertThat(ownerFiles.getContents().keySet()).hasSize(countCurrentFiles());
        assertEqualRows();
    }

    @Test
    void flippedBitFailsTheReadAndMarksTheTableAsDamaged() {
        Lists.partition(ALL_KEYS, 1000).forEach(this::trainKeys);
        simulator.runFor(Duration.ofSeconds(5));
        ownerFiles
                .getContents()
                .values()
                .forEach(content -> content[content.length - RowFiles.PAGE_BYTES + Long.BYTES] ^= 1);

        var scan = owner.getDormantTier().scanRows(0, 0, DormantSegment.MAX_HASH, rows -> rows);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(scan).isCompletedExceptionally();
        assertThat(owner.getDormantTier().isDamaged()).isTrue();
    }

    @Test
    void expiresDormantRowsOfOneFeatureAndKeepsTheOthers() {
        Lists.partition(ALL_KEYS, 100).forEach(this::trainKeys);
        simulator.runFor(Duration.ofSeconds(5));

        reference.clockMillis = TestShard.SHORT_TTL_MILLIS;
        trainKeys(List.of());
        assertThat(owner.getRowCount()).isEqualTo(2 * ID_COUNT);
        reference.clockMillis += TestShard.SHORT_TTL_MILLIS / 10;
        trainKeys(List.of());

        assertThat(owner.getRowCount()).isEqualTo(ID_COUNT);
        assertEqualRows();
    }

    /** The larger {@code rowCount} exceeds the rows that one step removes. */
    @ParameterizedTest
    @ValueSource(ints = {ID_COUNT, 50_000})
    void expiresDormantRowsWhileTheDiskIsFull(int rowCount) {
        trainKeys(TestShard.createKeys(0, 0, rowCount));
        simulator.runFor(Duration.ofSeconds(5));
        ownerFiles.setFull(true);
        Lists.partition(TestShard.createKeys(1, 0, ID_COUNT), 100).forEach(this::trainKeys);
        simulator.runFor(Duration.ofSeconds(5));

        reference.clockMillis = TestShard.SHORT_TTL_MILLIS;
        trainKeys(List.of());
        long readPageCount = ownerFiles.getReadPageCount();
        trainKeys(List.of());
        assertThat(ownerFiles.getReadPageCount()).isEqualTo(readPageCount);
        assertThat(owner.getRowCount()).isEqualTo(rowCount + ID_COUNT);

        reference.clockMillis += TestShard.SHORT_TTL_MILLIS / 20;
        trainKeys(List.of());
        trainKeys(List.of());

        assertThat(List.of(owner.getRowCount(), replica.getRowCount())).containsOnly((long) ID_COUNT);
    }

    @Test
    void evictsExactlyTheExcessAndKeepsTheRecentRows() {
        rowCapacity = 2000;
        encoder.setRowCapacity(rowCapacity);
        for (List<Key> keys : Lists.partition(TestShard.createKeys(1, 0, ID_COUNT), 50)) {
            reference.clockMillis += 10;
            trainKeys(keys);
            assertThat(owner.getRowCount()).isEqualTo(Math.min(rowCapacity, reference.owner.getRowCount()));
        }

        assertThat(Arrays.copyOf(
                        readRows(replica, TestShard.createKeys(1, 1300, ID_COUNT))
                                .getPresence(),
                        ID_COUNT - 1300))
                .containsOnly(true);
    }

    /** The larger capacity has recent levels, whose small files must not take the space that a merge needs. */
    @ParameterizedTest
    @ValueSource(ints = {8_000, 80_000})
    void diskWithSpaceForOneRewriteFinishesItsFilesSoonAfterAStreamOfNewRows(int capacity) throws IOException {
        ShardTable standby = createStandbyWithSpaceForOneRewrite(capacity);

        streamNewRows(standby, 0, 300);
        simulator.runFor(Duration.ofSeconds(30));

        assertThat(standby.getDormantTier().getError()).isEmpty();
        assertThat(standby.getDormantTier().getDisk().hasPendingFile()).isFalse();
        assertThat(digestDormantRows(standby)).isEqualTo(digestDormantRows(owner));
        assertThat(standby.getDormantTier().getDisk().getUsedBytes())
                .isEqualTo(owner.getDormantTier().getDisk().getUsedBytes());
    }

    /** The owner's disk keeps up, so its digests are those of its files. */
    @ParameterizedTest
    @ValueSource(ints = {8_000, 80_000})
    void diskWithSpaceForOneRewriteReturnsDigestsDuringAStreamOfNewRows(int capacity) throws IOException {
        ShardTable standby = createStandbyWithSpaceForOneRewrite(capacity);
        streamNewRows(standby, 0, 100);

        for (int firstStep = 100; firstStep < 300; firstStep += 20) {
            CompletableFuture<List<DormantDigest>> expected = requestDigests(owner);
            CompletableFuture<List<DormantDigest>> actual = requestDigests(standby);
            streamNewRows(standby, firstStep, firstStep + 20);

            assertThat(actual).as("digests before step %d", firstStep).isCompletedWithValue(awaitResult(expected));
        }
        simulator.runFor(Duration.ofSeconds(30));

        assertThat(standby.getDormantTier().getError()).isEmpty();
        assertThat(standby.getDormantTier().getDisk().hasPendingFile()).isFalse();
    }

    @Test
    void returnsTheDigestsOfGenerationsThatAreReplacedBeforeTheirFiles() throws IOException {
        ShardTable standby = createTable(createMemory(new SimulatedRowFiles()), true);
        List<EncodedStep> steps = new ArrayList<>();
        List<List<DormantDigest>> expected = new ArrayList<>();
        for (List<Key> keys : Lists.partition(ALL_KEYS, 300)) {
            steps.add(trainKeys(keys));
            expected.add(awaitResult(requestDigests(owner)));
        }

        List<CompletableFuture<List<DormantDigest>>> actual = new ArrayList<>();
        for (EncodedStep step : steps) {
            applyStep(step, standby);
            actual.add(requestDigests(standby));
        }

        assertThat(awaitResult(LoopFutures.collectValues(actual))).isEqualTo(expected);
        assertThat(standby.getDormantTier().getDisk().getOpenedFileCount()).isEqualTo(countCurrentFiles());
    }

    @Test
    void demotesInBoundedStepsAfterTheMemoryCapacityFalls() {
        encoder.setMemoryCapacity(Long.MAX_VALUE);
        trainKeys(TestShard.createKeys(1, 0, 300_000));
        encoder.setMemoryCapacity(MEMORY_CAPACITY);

        for (long id = 0; id < 400; id += 100) {
            EncodedStep step = trainKeys(TestShard.createKeys(0, id, id + 100));
            assertThat(step.dormant().getSerializedSize()).isLessThan(9 << 20);
        }

        assertThat(owner.getRowCount() - owner.getDormantRowCount()).isLessThan(2 * MEMORY_CAPACITY);
        assertEqualRows();
    }

    @Test
    void expiresDormantRowsInBoundedSteps() {
        trainKeys(TestShard.createKeys(0, 0, 50_000));
        reference.clockMillis = 2 * TestShard.SHORT_TTL_MILLIS;

        for (int step = 0; step < 2; step++) {
            simulator.runFor(Duration.ofSeconds(1));
            assertThat(trainKeys(List.of()).expiredCount()).isBetween(1, 33_000);
        }

        assertThat(owner.getRowCount()).isZero();
    }

    @Test
    void repeatsTheScanOfAReplacedRangeWhoseStepWasNotBuilt() {
        Lists.partition(ALL_KEYS, 1000).forEach(this::trainKeys);
        RowOperation operation = RowOperation.newBuilder()
                .setReplacedRange(
                        KeyRange.newBuilder().setMaxHash(-1).setSegmentCount(1).setEndSegment(1))
                .build();
        awaitResult(loader.loadForOperation(owner, operation, getLimit()));

        commitOperation(operation);

        assertThat(owner.getRowCount()).isZero();
    }

    @Test
    void evictsOldRowsInMemoryBeforeNewRowsOnDisk() {
        trainKeys(TestShard.createKeys(1, 0, MEMORY_CAPACITY));
        reference.clockMillis += 1000;
        List<Key> imported = TestShard.createKeys(1, 1000, 2000);
        commitOperation(createWrite(imported, _ -> 0));
        rowCapacity = owner.getRowCount();
        encoder.setRowCapacity(rowCapacity);

        for (List<Key> keys : Lists.partition(TestShard.createKeys(1, 2000, 2150), 5)) {
            reference.clockMillis += 10;
            trainKeys(keys);
        }

        assertThat(owner.getRowCount()).isEqualTo(rowCapacity);
        assertThat(readRows(replica, imported).getPresence()).containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stepThatTrainsTheIdlestDormantRowsEvictsNoRecentRow(boolean hasCachedCandidates) {
        commitOperation(createWrite(TestShard.createKeys(1, 0, ID_COUNT), key -> 1 + key.id() / 10));
        Lists.partition(TestShard.createKeys(1, 0, 2 * MEMORY_CAPACITY).reversed(), 50)
                .forEach(this::trainKeys);
        rowCapacity = owner.getRowCount();
        encoder.setRowCapacity(rowCapacity);
        trainKeys(TestShard.createKeys(1, ID_COUNT, hasCachedCandidates ? ID_COUNT + 1 : ID_COUNT));

        List<Key> idlest = TestShard.createKeys(1, ID_COUNT - 120, ID_COUNT);
        trainKeys(Stream.concat(idlest.stream(), TestShard.createKeys(1, 5000, 5005).stream())
                .toList());

        assertThat(owner.getRowCount()).isEqualTo(rowCapacity);
        assertThat(readRows(replica, TestShard.createKeys(1, 0, 2 * MEMORY_CAPACITY))
                        .getPresence())
                .containsOnly(true);
    }

    @Test
    void segmentWhoseDormantRowsAreAllRemovedHasNoFile() {
        List<Key> keys = TestShard.createKeys(1, 0, MEMORY_CAPACITY + 40);
        Lists.partition(keys, 20).forEach(this::trainKeys);
        simulator.runFor(Duration.ofSeconds(5));
        assertThat(ownerFiles.getContents()).isNotEmpty();

        encoder.setMemoryCapacity(Long.MAX_VALUE);
        trainKeys(keys);
        trainKeys(List.of());
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(owner.getDormantRowCount()).isZero();
        assertThat(ownerFiles.getContents()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500, 3000})
    void operationsKeepTheMostRecentRowsInAnyOrderOfArrival(int rowsPerOperation) {
        rowCapacity = 1100;
        List<Key> keys = listKeysInSegmentOrder();

        Lists.partition(keys, rowsPerOperation).forEach(part -> commitOperation(createWrite(part, Key::id)));

        assertThat(owner.getRowCount()).isEqualTo(rowCapacity);
        assertThat(readRows(replica, TestShard.createKeys(1, 0, 1000)).getPresence())
                .containsOnly(true);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void deletionErasesTheIdFromTheFiles(boolean isPromoted, boolean isRecent) {
        if (isRecent) {
            trainKeys(TestShard.createKeys(1, 10_000, 50_000));
            reference.clockMillis += 10;
        }
        List<Key> deleted = List.of(new Key(1, 0x1122334455667788L));
        byte[] idBytes = Longs.toByteArray(Long.reverseBytes(deleted.getFirst().id()));
        trainKeys(deleted);
        reference.clockMillis += 10;
        Lists.partition(TestShard.createKeys(1, 0, 1000), 50).forEach(this::trainKeys);
        encoder.setMemoryCapacity(Long.MAX_VALUE);
        trainKeys(isPromoted ? deleted : List.of());
        simulator.runFor(Duration.ofSeconds(5));
        assertThat(ownerFiles.getContents().values())
                .anyMatch(content -> com.google.common.primitives.Bytes.indexOf(content, idBytes) >= 0);

        commitOperation(createDeletion(deleted));
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(ownerFiles.getContents().values())
                .noneMatch(content -> com.google.common.primitives.Bytes.indexOf(content, idBytes) >= 0);
    }

    @Test
    void oversizedRestoreKeepsThePlannedRowsInMemory() {
        rowCapacity = 1100;

        Lists.partition(listKeysInSegmentOrder(), 250)
                .forEach(part -> commitOperation(createWrite(part, key -> ID_COUNT - key.id())));

        assertThat(owner.getRowCount() - owner.getDormantRowCount()).isGreaterThanOrEqualTo(MEMORY_CAPACITY / 4 * 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void memoryAndDisksStayWithinTheirPlansAfterAnImportIntoSomeSegments(int filledSegmentCount) {
        rowCapacity = 700;
        encoder.setRowCapacity(rowCapacity);
        long maxDormantCount = rowCapacity - new MemoryShare(MEMORY_CAPACITY, 4).getMinResidentCount();
        Runnable verifyPlans = () -> {
            reference.clockMillis += 10;
            assertThat(owner.getDormantRowCount()).isLessThanOrEqualTo(maxDormantCount);
            assertThat(owner.getRowCount() - owner.getDormantRowCount()).isLessThanOrEqualTo(MEMORY_CAPACITY);
        };

        for (List<Key> part :
                Lists.partition(listKeysInSegmentOrder().subList(0, ID_COUNT / 4 * filledSegmentCount), 100)) {
            commitOperation(createWrite(part, _ -> 0));
            verifyPlans.run();
        }
        for (List<Key> part : Lists.partition(TestShard.createKeys(1, ID_COUNT, ID_COUNT + 1000), 10)) {
            trainKeys(part);
            verifyPlans.run();
        }

        assertThat(owner.getRowCount()).isEqualTo(rowCapacity);
    }

    private ShardTable createStandbyWithSpaceForOneRewrite(int capacity) throws IOException {
        rowCapacity = capacity;
        encoder.setRowCapacity(rowCapacity);
        long fileBytes = FileLayout.estimateShardBytes(owner.getDormantTier().getShape(), 4, capacity) / 4;
        return createTable(createMemory(new SimulatedRowFiles(), fileBytes * 53 / 10), true);
    }

    /** Each step takes 100 ms and adds 1% of {@code rowCapacity}. */
    private void streamNewRows(ShardTable standby, int firstStep, int endStep) {
        long stepRowCount = rowCapacity / 100;
        for (int step = firstStep; step < endStep; step++) {
            reference.clockMillis += 100;
            applyStep(trainKeys(TestShard.createKeys(1, step * stepRowCount, (step + 1) * stepRowCount)), standby);
            simulator.runFor(Duration.ofMillis(100));
        }
    }

    private static CompletableFuture<List<DormantDigest>> requestDigests(ShardTable table) {
        return LoopFutures.collectValues(IntStream.range(0, 4)
                .mapToObj(segment -> table.getDormantTier().getSegment(segment).computeDigest())
                .toList());
    }

    private void awaitFiles() {
        IntStream.range(0, 4)
                .forEach(segment ->
                        awaitResult(owner.getDormantTier().getSegment(segment).computeDigest()));
    }

    private int countCurrentFiles() {
        return IntStream.range(0, 4)
                .map(segment -> owner.getDormantTier()
                        .getImages()
                        .exportImages(segment, true)
                        .size())
                .sum();
    }

    private static List<Key> listKeysInSegmentOrder() {
        return TestShard.createKeys(1, 0, ID_COUNT).stream()
                .sorted(Comparator.comparingLong(key -> KeyBatch.hashKey(key.feature(), key.id()) & 3))
                .toList();
    }

    private TableMemory createMemory(SimulatedRowFiles files) throws IOException {
        return createMemory(files, Long.MAX_VALUE);
    }

    private TableMemory createMemory(SimulatedRowFiles files, long maxDiskBytes) throws IOException {
        var threads = new Threads(loop, loop, task -> loop.schedule(Duration.ofMillis(40), task), loop);
        return new TableMemory(
                new DormantDisk(files, threads, new Limits(maxDiskBytes, Long.MAX_VALUE)),
                CacheLimits.createFixed(40_000));
    }

    private ShardTable createTable(TableMemory memory, boolean hasOptimizerState) {
        TableLayout layout = reference.settings.createLayout(reference.schema, hasOptimizerState);
        return ShardTable.createEmpty(layout, memory, memory.createTier(0, layout));
    }

    private RowLimit getLimit() {
        return new RowLimit(owner.getRowCount(), Long.MAX_VALUE, rowCapacity);
    }

    private EncodedStep trainKeys(List<Key> keys) {
        reference.commitStep(keys);
        var updates = new FixedUpdates(keys, _ -> 3);
        DormantInput input =
                awaitResult(loader.loadForTraining(owner, updates.getKeys(), reference.clockMillis, getLimit()));
        EncodedStep step = encoder.encodeStep(owner, updates, input, reference.clockMillis, loop.getRandom());
        applyStep(step, owner, replica);
        return step;
    }

    /** Gives each generation a file, which one that is replaced while pending does not get. */
    private void trainKeysIntoFiles(List<Key> keys) {
        trainKeys(keys);
        awaitFiles();
    }

    private void commitOperation(RowOperation operation) {
        DormantInput input = awaitResult(loader.loadForOperation(owner, operation, getLimit()));
        applyStep(
                operations
                        .encodeOperation(owner, operation, input, reference.clockMillis, rowCapacity, loop.getRandom())
                        .step(),
                owner,
                replica);
        loader.finishOperationStep(input, true);
        applyStep(
                new OperationEncoder(reference.schema, reference.settings)
                        .encodeOperation(
                                reference.owner, operation, reference.clockMillis, rowCapacity, loop.getRandom())
                        .step(),
                reference.owner,
                reference.replica);
    }

    private void applyStep(EncodedStep step, ShardTable... tables) {
        for (ShardTable table : tables) {
            table.applyStep(
                    table.getMinVersion() + 1, reference.clockMillis, step.rows(), step.optimizer(), step.dormant());
        }
    }

    private static RowOperation createDeletion(List<Key> keys) {
        return RowOperation.newBuilder().setDeletedKeys(encodeKeys(keys)).build();
    }

    private RowOperation createWrite(List<Key> keys, ToLongFunction<Key> getIdleMillis) {
        int rowBytes = (reference.schema.getTableDimension() + 1) * Short.BYTES;
        var rows = RowValues.newBuilder()
                .setKeys(encodeKeys(keys))
                .setWeights(ByteString.copyFrom(new byte[keys.size() * rowBytes]));
        keys.forEach(key -> rows.addOptimizerStates(0).addEventCounts(0).addIdleMillis(getIdleMillis.applyAsLong(key)));
        return RowOperation.newBuilder()
                .setWrittenRows(rows)
                .setAllowEviction(true)
                .build();
    }

    private static RowKeys.Builder encodeKeys(List<Key> keys) {
        return RowKeys.newBuilder()
                .addAllIds(Lists.transform(keys, Key::id))
                .setFeatures(ByteString.copyFrom(
                        com.google.common.primitives.Bytes.toArray(Lists.transform(keys, Key::feature))));
    }

    private List<RowOperation> readSnapshot() {
        List<RowOperation> parts = new ArrayList<>();
        new RangeReader(
                        owner,
                        segment -> awaitResult(owner.getDormantTier().scanRows(segment, 0, -1, rows -> rows)),
                        reference.clockMillis)
                .readRanges(
                        KeyRange.newBuilder()
                                .setMaxHash(-1)
                                .setSegmentCount(4)
                                .setEndSegment(4)
                                .build(),
                        200,
                        parts::add);
        assertThat(parts).allMatch(part -> RowOperations.countWrittenRows(part) <= 200);
        assertThat(parts.stream().mapToLong(RowOperations::countWrittenRows).sum())
                .isEqualTo(reference.owner.getRowCount());
        return parts;
    }

    private Key findUncachedKey() {
        Lists.partition(ALL_KEYS, 1000).forEach(this::trainKeys);
        simulator.runFor(Duration.ofSeconds(5));
        return ALL_KEYS.stream()
                .filter(key -> findRow(replica, key).needsDisk())
                .findFirst()
                .orElseThrow();
    }

    private void importSegment(ShardTable target, int segment) {
        DormantImages source = owner.getDormantTier().getImages();
        List<DormantImage> images = source.exportImages(segment, false);
        for (DormantImage image : images) {
            awaitResult(target.getDormantTier().getImages().stageImage(awaitResult(source.addRows(image, false))));
        }
        target.getDormantTier().getImages().importImages(segment, images);
        target.importSegment(owner.exportSegment(segment, false));
    }

    private void assertEqualRows() {
        assertEqualRows(ALL_KEYS);
    }

    private void assertEqualRows(List<Key> keys) {
        RowBatch expected = TestShard.readRows(reference.owner, keys);
        for (ShardTable table : List.of(owner, replica)) {
            RowBatch actual = readRows(table, keys);
            assertThat(actual.getPresence()).isEqualTo(expected.getPresence());
            assertThat(actual.getWeights()).isEqualTo(expected.getWeights());
            assertThat(table.getRowCount()).isEqualTo(reference.owner.getRowCount());
        }
        assertThat(readRows(owner, keys).getEventCounts()).isEqualTo(expected.getEventCounts());
        assertThat(owner.getEventCount(1)).isEqualTo(reference.owner.getEventCount(1));
        assertThat(digestDormantRows(replica)).isEqualTo(digestDormantRows(owner));
    }

    private long digestDormantRows(ShardTable table) {
        return IntStream.range(0, 4)
                .mapToLong(segment -> awaitResult(
                                table.getDormantTier().getSegment(segment).computeDigest())
                        .rowDigest())
                .sum();
    }

    private static long hashKey(Key key) {
        return KeyBatch.hashKey(key.feature(), key.id());
    }

    private static DormantRead findRow(ShardTable table, Key key) {
        return table.getDormantTier().findRow(hashKey(key), key.feature(), table.getMinVersion());
    }

    private void readFromDisk(ShardTable table, DormantRead read) {
        if (read.needsDisk()) {
            var finished = new CompletableFuture<Boolean>();
            table.getDormantTier().getDisk().readRows(List.of(read), () -> finished.complete(true));
            awaitResult(finished);
        }
    }

    private RowBatch readRows(ShardTable table, List<Key> keys) {
        RowBatch rows = TestShard.readRows(table, keys);
        for (int index = 0; index < keys.size(); index++) {
            DormantRead read = findRow(table, keys.get(index));
            readFromDisk(table, read);
            if (read.getResult().getCount() > 0) {
                assertThat(rows.getPresence()[index])
                        .as("in memory and dormant")
                        .isFalse();
                rows.getPresence()[index] = true;
                rows.getEventCounts()[index] = read.getResult().getEventCount(0);
                read.getResult().readWeights(0, rows.getWeights(), index * rows.getRowLength());
            }
        }
        return rows;
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        while (!future.isDone()) {
            simulator.runFor(Duration.ofNanos(10_000));
        }
        return future.join();
    }
}
