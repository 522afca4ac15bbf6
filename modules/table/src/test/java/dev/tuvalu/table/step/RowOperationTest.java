package dev.tuvalu.table.step;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.table.Key;
import dev.tuvalu.table.RangeReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.TestShard;
import dev.tuvalu.table.codec.FrameFormat;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.eviction.MemoryShare;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowOperationTest {
    private static final int ROW_LENGTH = 17;

    private TestShard shard = new TestShard(UpdateEncoding.INT4);

    @AfterEach
    void closeShard() {
        shard.close();
    }

    @Test
    void writesEveryFieldOfNewAndResidentRows() {
        shard.clockMillis = 500;
        shard.commitStep(TestShard.createKeys(0, 0, 1));
        var rows = new RowValuesBuilder(ROW_LENGTH);
        rows.addRow(0, 0, createWeights(5), 11, 1L << 40, 9000);
        rows.addRow(1, -1, createWeights(6), 1, 1, 1);
        rows.addRow(1, -1, createWeights(-7), -12, 3, 0);

        applyOperation(
                shard, RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build(), Long.MAX_VALUE);

        rows.addRow(0, 0, createWeights(5), 11, 1L << 40, 9000);
        RowValues residentRow = rows.takeRows();
        rows.addRow(1, -1, createWeights(-7), -12, 3, 0);
        assertThat(listRows(shard)).containsExactlyInAnyOrder(residentRow, rows.takeRows());
        assertThat(shard.owner.getEventCount(0)).isEqualTo(1L << 40);
        assertThat(shard.owner.getEventCount(1)).isEqualTo(3);
    }

    @Test
    void readsTheEightByteCountersOfAnOptimizerColumnOfVersion2() {
        var builder = new RowValuesBuilder(ROW_LENGTH);
        builder.addRow(0, 0, createWeights(5), 11, 300, 9000);
        RowValues rows = builder.takeRows();
        ByteString rowColumn = new OperationEncoder(shard.schema, shard.settings)
                .encodeOperation(
                        shard.owner,
                        RowOperation.newBuilder().setWrittenRows(rows).build(),
                        shard.clockMillis,
                        Long.MAX_VALUE,
                        new SplittableRandom(1))
                .step()
                .rows();
        ByteBuffer optimizer = ByteBuffer.allocate(30)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put((byte) 2)
                .put(StepColumns.WHOLE_ENTRIES)
                .putInt(11)
                .putLong(300)
                .putLong(9000)
                .put(rowColumn.substring(rowColumn.size() - Integer.BYTES).toByteArray());
        FrameFormat.finishFrame(optimizer);

        shard.owner.applyStep(1, shard.clockMillis, rowColumn, ByteString.copyFrom(optimizer));

        assertThat(listRows(shard)).containsExactly(rows);
    }

    @Test
    void deletesResidentKeysAndIgnoresAbsentAndRepeatedOnes() {
        shard.commitStep(List.of(new Key(0, 1), new Key(1, 1), new Key(0, 2)));
        KeyBatch keys = Key.createBatch(List.of(new Key(0, 1), new Key(0, 9), new Key(0, 1)));

        applyOperation(
                shard,
                RowOperation.newBuilder()
                        .setDeletedKeys(RowOperations.encodeKeys(keys))
                        .build(),
                Long.MAX_VALUE);

        assertThat(TestShard.readRows(shard.replica, List.of(new Key(0, 1), new Key(1, 1), new Key(0, 2)))
                        .getPresence())
                .containsExactly(false, true, true);
    }

    @Test
    void expiresAWrittenRowAfterTheRestOfItsTtl() {
        var rows = new RowValuesBuilder(ROW_LENGTH);
        rows.addRow(0, 1, createWeights(1), 0, 0, TestShard.SHORT_TTL_MILLIS - 5000);
        applyOperation(
                shard, RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build(), Long.MAX_VALUE);

        for (; shard.clockMillis <= 7000; shard.clockMillis += 1000) {
            shard.commitStep(List.of());
            assertThat(shard.replica.getRowCount()).isEqualTo(shard.clockMillis <= 5000 ? 1 : 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 64, 100", "64, 1, 100", "64, 4, 5000", "4, 4, 7"})
    void rangesOfOneTableReplaceAnother(int sourceSegmentCount, int targetSegmentCount, int maxRowCount) {
        try (var source = new TestShard(16, new TableSettings(sourceSegmentCount, 0, 0, UpdateEncoding.INT4));
                var target = new TestShard(16, new TableSettings(targetSegmentCount, 0, 0, UpdateEncoding.INT2))) {
            source.commitStep(TestShard.createKeys(1, 0, 1000));
            source.clockMillis = 3000;
            source.commitStep(TestShard.createKeys(1, 900, 1100));
            target.commitStep(TestShard.createKeys(1, 500, 2000), _ -> -9);

            for (RowOperation operation : readRanges(source, maxRowCount)) {
                assertThat(operation.getWrittenRows().getKeys().getIdsCount()).isLessThanOrEqualTo(maxRowCount);
                applyOperation(target, operation, Long.MAX_VALUE);
            }

            assertThat(listRows(target)).hasSize(1100).isEqualTo(listRows(source));
        }
    }

    @Test
    void deletesALargeRangeInSeveralSteps() {
        shard.commitStep(TestShard.createKeys(1, 0, 10));
        Set<RowValues> expectedRows = listRows(shard);
        RowOperation operation =
                createReader(shard, 0).readRange(createRange(shard).build());
        shard.commitStep(TestShard.createKeys(1, 0, 70_000));

        assertThat(applyOperation(shard, operation, Long.MAX_VALUE)).isEqualTo(3);
        assertThat(listRows(shard)).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 300})
    void staysWithinTheRowCapacity(int writtenCount) {
        shard.commitStep(TestShard.createKeys(1, 0, 100));
        var rows = new RowValuesBuilder(ROW_LENGTH);
        for (int id = 90; id < 90 + writtenCount; id++) {
            rows.addRow(1, id, createWeights(1), 0, 0, 0);
        }

        applyOperation(
                shard,
                RowOperation.newBuilder()
                        .setWrittenRows(rows.takeRows())
                        .setAllowEviction(true)
                        .build(),
                100);

        assertThat(shard.owner.getRowCount()).isEqualTo(100);
        assertThat(TestShard.readRows(shard.replica, TestShard.createKeys(1, 90, 120))
                        .getPresence())
                .containsOnly(true);
    }

    @ParameterizedTest
    @CsvSource({"1000, 999", "5, 1000"})
    void repeatedKeyTakesOneRowOfTheCapacity(long id, int expectedRetainedCount) {
        shard.commitStep(TestShard.createKeys(1, 0, 1000));
        var rows = new RowValuesBuilder(ROW_LENGTH);
        for (int index = 0; index < 1800; index++) {
            rows.addRow(1, id, createWeights(1), 0, 0, 0);
        }

        applyOperation(
                shard,
                RowOperation.newBuilder()
                        .setWrittenRows(rows.takeRows())
                        .setAllowEviction(true)
                        .build(),
                1000);

        assertThat(shard.owner.getRowCount()).isEqualTo(1000);
        assertThat(Booleans.countTrue(TestShard.readRows(shard.replica, TestShard.createKeys(1, 0, 1000))
                        .getPresence()))
                .isEqualTo(expectedRetainedCount);
    }

    @ParameterizedTest
    @CsvSource({"4, 3600, 300", "4, 12000, 300", "4, 12000, 3000", "8, 3600, 300", "8, 12000, 300", "8, 12000, 3000"})
    void importInTheOrderOfTheSegmentsStaysWithinTheMemory(int segmentCount, int importedCount, int rowsPerOperation) {
        replaceShard(segmentCount);
        shard.commitStep(TestShard.createKeys(1, 0, 4000));
        shard.clockMillis += 1000;
        int endId = 4000 + importedCount;

        importInSegmentOrder(endId, rowsPerOperation, /* intervalMillis= */ 0);

        assertMemoryWithinCapacity();
        assertThat(shard.owner.getRowCount()).isEqualTo(4000);
        assertThat(Booleans.countTrue(TestShard.readRows(shard.replica, TestShard.createKeys(1, 4000, endId))
                        .getPresence()))
                .isEqualTo(Math.min(importedCount, 4000));
    }

    @ParameterizedTest
    @CsvSource({"4, 5", "4, 400", "8, 5", "8, 400"})
    void trainingAfterAnImportInTheOrderOfTheSegmentsStaysWithinTheMemory(int segmentCount, int rowsPerStep) {
        replaceShard(segmentCount);
        importInSegmentOrder(7800, 300, /* intervalMillis= */ 10);
        shard.getEncoder().setRowCapacity(4000);
        List<Key> keys = TestShard.createKeys(1, 10_000, 12_800);

        int evictedCount = 0;
        for (List<Key> part : Lists.partition(keys, rowsPerStep)) {
            shard.clockMillis++;
            evictedCount += shard.commitStep(part).columns().evictedCount();
        }

        assertMemoryWithinCapacity();
        assertThat(shard.owner.getRowCount()).isEqualTo(4000);
        assertThat(evictedCount).isEqualTo(2600);
        assertThat(Booleans.countTrue(TestShard.readRows(shard.replica, keys).getPresence()))
                .isEqualTo(keys.size());
    }

    @Test
    void trainingAfterAnImportInTheOrderOfTheSegmentsEvictsAmongTheOldestThreePercent() {
        verifyEvictionOrderAfterImport();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 32})
    void trainingAfterAnImportIntoSmallSegmentsEvictsAmongTheOldestThreePercent(int segmentCount) {
        replaceShard(segmentCount);

        verifyEvictionOrderAfterImport();
    }

    @Test
    void largeStepsAreEvictedInTheirOrder() {
        shard.getEncoder().setRowCapacity(4000);
        for (int step = 0; step < 4; step++) {
            shard.clockMillis++;
            shard.commitStep(TestShard.createKeys(1, step * 1000L, (step + 1) * 1000L));
        }

        for (int endId = 4040; endId <= 7000; endId += 40) {
            shard.clockMillis++;
            shard.commitStep(TestShard.createKeys(1, endId - 40, endId));

            // No row of a step is evicted while over 3% of the shard's rows are of earlier steps.
            int firstRetainedId = Math.ceilDiv(endId - 4000 + 4000 * 3 / 100, 1000) * 1000;
            assertThat(shard.replica.getRowCount()).isEqualTo(4000);
            assertThat(TestShard.readRows(shard.replica, TestShard.createKeys(1, firstRetainedId, endId))
                            .getPresence())
                    .containsOnly(true);
        }
    }

    @Test
    void trainingAfterAnImportIntoOneOfManySegmentsEvictsOnlyImportedRows() {
        replaceShard(32);
        int capacity = 32 * 512;
        var rows = new RowValuesBuilder(ROW_LENGTH);
        listIdsOfFirstSegment(450_000).forEach(id -> rows.addRow(1, id, createWeights(1), 0, 0, 0));
        applyOperation(
                shard, RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build(), capacity);
        shard.getEncoder().setRowCapacity(capacity);
        List<Key> keys = TestShard.createKeys(1, 500_000, 510_000);

        for (List<Key> part : Lists.partition(keys, 20)) {
            shard.clockMillis++;
            shard.commitStep(part);
        }

        assertThat(shard.owner.getRowCount()).isEqualTo(capacity);
        assertThat(Booleans.countTrue(TestShard.readRows(shard.replica, keys).getPresence()))
                .isEqualTo(keys.size());
    }

    private void verifyEvictionOrderAfterImport() {
        importInSegmentOrder(8000, 100, /* intervalMillis= */ 10);
        shard.getEncoder().setRowCapacity(4000);
        // These are the most recent quarter of the import, and training evicts only a quarter.
        List<Key> lastSegmentKeys = TestShard.createKeys(1, 4000, 8000).stream()
                .filter(key -> shard.owner.getStore().getPages().getSegment(KeyBatch.hashKey(1, key.id()))
                        >= shard.settings.segmentCount() / 4 * 3)
                .toList();

        Lists.partition(TestShard.createKeys(1, 10_000, 11_000), 20).forEach(shard::commitStep);

        assertThat(Booleans.countTrue(
                        TestShard.readRows(shard.replica, lastSegmentKeys).getPresence()))
                .isEqualTo(lastSegmentKeys.size());
    }

    @Test
    void restoreWithinTheCapacityKeepsEveryRowOfOneSegment() {
        List<Integer> ids = listIdsOfFirstSegment(12_000);

        for (List<Integer> part : Lists.partition(ids, 300)) {
            var rows = new RowValuesBuilder(ROW_LENGTH);
            part.forEach(id -> rows.addRow(1, id, createWeights(1), 0, 0, Math.abs(id - 6000)));
            applyOperation(
                    shard,
                    RowOperation.newBuilder()
                            .setWrittenRows(rows.takeRows())
                            .setRestoreId(1)
                            .build(),
                    4000);
        }

        assertThat(shard.replica.getRowCount()).isEqualTo(ids.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 8, 32})
    void restoreThatExceedsTheCapacityKeepsTheMostRecentRowsWithinTheMemory(int segmentCount) {
        replaceShard(segmentCount);
        for (List<Integer> part : Lists.partition(listIdsInSegmentOrder(0, 12_000), 300)) {
            var rows = new RowValuesBuilder(ROW_LENGTH);
            part.forEach(id -> rows.addRow(1, id, createWeights(1), 0, 0, id));
            var operation =
                    RowOperation.newBuilder().setWrittenRows(rows.takeRows()).setRestoreId(1);
            applyOperation(shard, operation.setAllowEviction(true).build(), 4000);
        }

        assertMemoryWithinCapacity();
        assertThat(TestShard.readRows(shard.replica, TestShard.createKeys(1, 0, 4000 * 97 / 100))
                        .getPresence())
                .containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 8, 32})
    void trainingAfterAPartialImportStaysWithinTheMemory(int segmentCount) {
        replaceShard(segmentCount);

        verifyTrainingBesideOneFullSegment();
    }

    @Test
    void trainingAfterAPartialImportIntoSmallSegmentsStaysWithinTheMemory() {
        replaceShard(4, 360);
        shard.getEncoder().setRowCapacity(360);
        shard.commitStep(Lists.transform(listIdsOfFirstSegment(360), id -> new Key(1, id)));

        shard.commitStep(TestShard.createKeys(1, 1000, 1250));

        assertThat(shard.replica.getStore().getPages().getPageCount()
                        * shard.replica.getLayout().rowsPerPage())
                .isLessThanOrEqualTo(4 * TableLayout.MAX_ROWS_PER_PAGE);
    }

    private void replaceShard(int segmentCount) {
        replaceShard(segmentCount, 4000);
    }

    /** Sets the lowest {@code table.max_memory} from which the controller computes {@code rowCapacity}. */
    private void replaceShard(int segmentCount, int rowCapacity) {
        int peakCount = new MemoryShare(rowCapacity, segmentCount).getPeakCount();
        long maxBytes = segmentCount * shard.owner.getLayout().computeSegmentBytes(peakCount) * 10 / 9;
        shard.close();
        shard = new TestShard(16, new TableSettings(segmentCount, 0, maxBytes, UpdateEncoding.INT4));
    }

    private void assertMemoryWithinCapacity() {
        int segmentCount = shard.settings.segmentCount();
        int peakCount = new MemoryShare(4000, segmentCount).getPeakCount();
        for (ShardTable table : List.of(shard.owner, shard.replica)) {
            assertThat(table.getSizeBytes() - table.getStore().getIndexBytes())
                    .isLessThanOrEqualTo(segmentCount
                            * TableLayout.computePageBytes(
                                    peakCount, table.getLayout().getRowBytes()));
            assertThat(table.getSizeBytes())
                    .isLessThanOrEqualTo(segmentCount * table.getLayout().computeSegmentBytes(peakCount));
        }
    }

    private void verifyTrainingBesideOneFullSegment() {
        var rows = new RowValuesBuilder(ROW_LENGTH);
        listIdsOfFirstSegment(1000 * shard.settings.segmentCount())
                .forEach(id -> rows.addRow(1, id, createWeights(1), 0, 0, 0));
        applyOperation(
                shard, RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build(), 4000);
        shard.getEncoder().setRowCapacity(4000);

        Lists.partition(TestShard.createKeys(1, 4000, 12_000), 100).forEach(keys -> {
            shard.clockMillis++;
            shard.commitStep(keys);
            assertMemoryWithinCapacity();
        });
    }

    private List<Integer> listIdsInSegmentOrder(int startId, int endId) {
        return IntStream.range(startId, endId)
                .boxed()
                .sorted(Comparator.comparingInt(
                        id -> shard.owner.getStore().getPages().getSegment(KeyBatch.hashKey(1, id))))
                .toList();
    }

    private List<Integer> listIdsOfFirstSegment(int endId) {
        return IntStream.range(0, endId)
                .filter(id -> shard.owner.getStore().getPages().getSegment(KeyBatch.hashKey(1, id)) == 0)
                .boxed()
                .toList();
    }

    @Test
    void omitsNewRowsBeyondTheCapacityUnlessEvictionIsAllowed() {
        shard.commitStep(TestShard.createKeys(1, 0, 90));
        var rows = new RowValuesBuilder(ROW_LENGTH);
        for (int id = 80; id < 150; id++) {
            rows.addRow(1, id, createWeights(1), 0, 0, 0);
        }

        applyOperation(
                shard, RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build(), 100);

        assertThat(shard.owner.getRowCount()).isEqualTo(100);
        assertThat(TestShard.readRows(shard.replica, TestShard.createKeys(1, 0, 100))
                        .getPresence())
                .containsOnly(true);
    }

    /** Returns the number of steps. */
    private static int applyOperation(TestShard target, RowOperation operation, long rowCapacity) {
        var encoder = new OperationEncoder(target.schema, target.settings);
        for (int stepCount = 1; ; stepCount++) {
            OperationEncoder.Result result = encoder.encodeOperation(
                    target.owner, operation, target.clockMillis, rowCapacity, new SplittableRandom(1));
            var step = new TestShard.Step(target.owner.getMinVersion() + 1, target.clockMillis, result.step());
            step.applyTo(target.owner);
            step.applyTo(target.replica);
            assertThat(TestShard.digestRows(target.replica)).isEqualTo(TestShard.digestRows(target.owner));
            if (result.isLast()) {
                return stepCount;
            }
        }
    }

    /** Imports the IDs from 4000 into a table with a capacity of 4000 rows. */
    private void importInSegmentOrder(int endId, int rowsPerOperation, int intervalMillis) {
        for (List<Integer> part : Lists.partition(listIdsInSegmentOrder(4000, endId), rowsPerOperation)) {
            var rows = new RowValuesBuilder(ROW_LENGTH);
            part.forEach(id -> rows.addRow(1, id, createWeights(1), 0, 0, 0));
            applyOperation(
                    shard,
                    RowOperation.newBuilder()
                            .setWrittenRows(rows.takeRows())
                            .setAllowEviction(true)
                            .build(),
                    4000);
            shard.clockMillis += intervalMillis;
        }
    }

    private static List<RowOperation> readRanges(TestShard source, int maxRowCount) {
        var operations = new ArrayList<RowOperation>();
        createReader(source, source.clockMillis).readRanges(createRange(source).build(), maxRowCount, operations::add);
        return operations;
    }

    private static RangeReader createReader(TestShard source, long clockMillis) {
        return new RangeReader(
                source.owner, _ -> new StoredRows(source.owner.getLayout().getRowShape(), new byte[0]), clockMillis);
    }

    private static KeyRange.Builder createRange(TestShard source) {
        int segmentCount = source.settings.segmentCount();
        return KeyRange.newBuilder()
                .setMaxHash(-1)
                .setSegmentCount(segmentCount)
                .setEndSegment(segmentCount);
    }

    private static Set<RowValues> listRows(TestShard source) {
        RowValues rows = createReader(source, source.clockMillis)
                .readRange(createRange(source).build())
                .getWrittenRows();
        var builder = new RowValuesBuilder(ROW_LENGTH);
        var singleRows = new HashSet<RowValues>();
        for (int index = 0; index < rows.getKeys().getIdsCount(); index++) {
            builder.copyRow(rows, index, rows.getKeys().getFeatures().byteAt(index));
            singleRows.add(builder.takeRows());
        }
        return singleRows;
    }

    private static short[] createWeights(int factor) {
        var weights = new short[ROW_LENGTH];
        for (int index = 0; index < ROW_LENGTH; index++) {
            weights[index] = (short) (factor * (index + 1));
        }
        return weights;
    }
}
