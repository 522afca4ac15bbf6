package dev.tuvalu.table;

import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.table.TestShard.Step;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.OperationEncoder;
import dev.tuvalu.table.step.StepColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActiveRegionTest {
    private static final int ACTIVE_ROW_LIMIT = 20;
    private static final List<Key> ALL_KEYS = Stream.concat(
                    createKeys(0, 0, 400).stream(), createKeys(1, 0, 400).stream())
            .toList();

    private final SplittableRandom random = new SplittableRandom(5);

    /** The scorer's limit is below, at and above the one for which the owner activates rows. */
    @ParameterizedTest
    @CsvSource({"INT2, 5", "INT2, 20", "INT8, 50", "ABSOLUTE, 5", "ABSOLUTE, 20", "ABSOLUTE, 50"})
    void scorerEqualsTheFirstRowsOfAFullTableAndBoundsTheChangesOfTheOthers(UpdateEncoding encoding, int scorerLimit) {
        try (var shard = new TestShard(encoding)) {
            ShardTable scorer = loadScorer(shard, scorerLimit);
            var history = new ArrayList<>(List.of(readRows(shard.replica, ALL_KEYS)));
            for (int version = 1; version <= 300; version++) {
                commitRandomStep(shard).applyTo(scorer);
                history.add(readRows(shard.replica, ALL_KEYS));
                if (version % 70 == 0) {
                    shard.replaceOwner();
                    scorer = loadScorer(shard, scorerLimit);
                }
                assertThat(TestShard.digestRows(shard.replica)).isEqualTo(TestShard.digestRows(shard.owner));
                for (int segment = 0; segment < shard.settings.segmentCount(); segment++) {
                    assertThat(scorer.digestSegment(segment))
                            .isEqualTo(shard.replica.digestSegment(segment, scorerLimit));
                }
                verifyRows(scorer, history);
            }
            assertThat(scorer.hasDormantRows()).isTrue();
        }
    }

    @Test
    void activationChangesNeitherWeightsNorEventCounts() {
        try (var activating = new TestShard(UpdateEncoding.ABSOLUTE);
                var reference = new TestShard(UpdateEncoding.ABSOLUTE)) {
            activating.getEncoder().setActiveRowLimit(ACTIVE_ROW_LIMIT);
            for (int step = 0; step < 100; step++) {
                List<Key> keys = drawKeys(60);
                activating.clockMillis += 10;
                activating.commitStep(keys);
                reference.commitStep(keys);
            }

            assertThat(TestShard.digestRows(activating.owner)).isNotEqualTo(TestShard.digestRows(reference.owner));
            assertThat(readRows(activating.owner, ALL_KEYS))
                    .usingRecursiveComparison()
                    .isEqualTo(readRows(reference.owner, ALL_KEYS));
            assertThat(activating.owner.getEventCount(0)).isEqualTo(reference.owner.getEventCount(0));
        }
    }

    @Test
    void trainedRowsDisplaceIdleOnes() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(createKeys(1, 0, 5000));
            ShardTable scorer = loadScorer(shard, ACTIVE_ROW_LIMIT);
            List<Key> trainedKeys = createKeys(1, 4970, 5000);
            assertThat(readRows(scorer, trainedKeys).getPresence()).containsOnly(false);
            for (int step = 0; step < 8; step++) {
                shard.clockMillis += 10;
                shard.commitStep(trainedKeys).applyTo(scorer);
            }

            assertThat(readRows(scorer, trainedKeys).getPresence()).containsOnly(true);
            assertThat(scorer.getRowCount()).isEqualTo(ACTIVE_ROW_LIMIT * (long) shard.settings.segmentCount());
        }
    }

    @Test
    void readThatOverlapsAnActivationFindsTheDisplacedRow() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(ALL_KEYS);
            ShardTable scorer = loadScorer(shard, ACTIVE_ROW_LIMIT);
            RowBatch expected = readRows(scorer, ALL_KEYS);
            shard.clockMillis += 10;
            shard.commitStep(ALL_KEYS.subList(700, 730)).applyTo(scorer);
            RowBatch rows = readRows(scorer, ALL_KEYS);
            assertThat(rows.getPresence()).isNotEqualTo(expected.getPresence());

            assertThat(readVersion(scorer, 1, rows)).isEqualTo(1);
            assertThat(rows).usingRecursiveComparison().isEqualTo(expected);
        }
    }

    @Test
    void activationsAreLimitedByTheShardClock() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            List<Key> keys = createKeys(1, 0, 5000);
            shard.commitStep(keys);
            shard.getEncoder().setActiveRowLimit(ACTIVE_ROW_LIMIT);
            shard.clockMillis += 2;
            Step step = shard.commitStep(keys);
            var columns = new StepColumns(shard.replica.getLayout());
            columns.parseStep(step.version(), step.columns().rows(), ByteString.EMPTY);

            assertThat(columns.getActivatedKeys().getSize()).isEqualTo(1000);
        }
    }

    @Test
    void writtenDormantRowDoesNotTakeAFreeActivePosition() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(createKeys(1, 0, 400));
            ShardTable scorer = loadScorer(shard, ACTIVE_ROW_LIMIT);
            var rows = new RowValuesBuilder(17);
            rows.addRow(1, 399, new short[17], 0, 0, 0);
            RowOperation operation = RowOperation.newBuilder()
                    .setWrittenRows(rows.takeRows())
                    .setDeletedKeys(RowOperations.encodeKeys(Key.createBatch(createKeys(1, 0, 200))))
                    .build();
            EncodedStep step = new OperationEncoder(shard.schema, shard.settings)
                    .encodeOperation(shard.owner, operation, 0, Long.MAX_VALUE, random)
                    .step();

            new Step(2, 0, step).applyTo(scorer);

            assertThat(scorer.getRowCount()).isZero();
        }
    }

    @Test
    void scorerWhoseSegmentsFitHasNoDormantRows() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(createKeys(1, 0, 10));

            assertThat(loadScorer(shard, ACTIVE_ROW_LIMIT).hasDormantRows()).isFalse();
        }
    }

    @Test
    void holderReadsRecentVersionsAndRefusesOlderOnes() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.getEncoder().setActiveRowLimit(ACTIVE_ROW_LIMIT);
            RowBatch rows = readRows(shard.replica, ALL_KEYS);
            assertThat(readVersion(shard.replica, 5, rows)).isZero();
            shard.commitStep(ALL_KEYS);
            var history = new ArrayList<RowBatch>();
            for (int step = 0; step < 60; step++) {
                history.add(readRows(shard.replica, ALL_KEYS));
                commitRandomStep(shard);
            }

            for (int version = 30; version <= 60; version++) {
                assertThat(readVersion(shard.replica, version, rows)).isEqualTo(version);
                assertThat(rows)
                        .usingRecursiveComparison()
                        .ignoringFields("eventCounts")
                        .isEqualTo(history.get(version - 1));
            }
            assertThat(readVersion(shard.replica, 29, rows)).isEqualTo(ShardTable.NO_VERSION);
        }
    }

    private static long readVersion(ShardTable table, long maxVersion, RowBatch rows) {
        KeyBatch keys = Key.createBatch(ALL_KEYS);
        long version = Long.MAX_VALUE;
        for (int index = 0; index < keys.getSize(); index++) {
            version = Math.min(version, RowReader.readRow(table, maxVersion, keys, rows, index));
        }
        return version;
    }

    private static void verifyRows(ShardTable scorer, List<RowBatch> history) {
        RowBatch activeRows = readRows(scorer, ALL_KEYS);
        KeyBatch keys = Key.createBatch(ALL_KEYS);
        for (int index = 0; index < keys.getSize(); index++) {
            RowBatch actual = activeRows.getPresence()[index] || !scorer.hasDormantRows()
                    ? activeRows
                    : history.get((int) scorer.findUnchangedSince(keys.getHash(index), scorer.getMinVersion()));
            assertThat(actual.getPresence()[index]).isEqualTo(history.getLast().getPresence()[index]);
            assertThat(TestShard.getWeights(actual, index)).isEqualTo(TestShard.getWeights(history.getLast(), index));
        }
    }

    private static ShardTable loadScorer(TestShard shard, int scorerLimit) {
        shard.getEncoder().setActiveRowLimit(ACTIVE_ROW_LIMIT);
        ShardTable scorer = ShardTable.createUnloaded(shard.replica.getLayout(), shard.memory, scorerLimit);
        for (int segment = 0; segment < shard.settings.segmentCount(); segment++) {
            scorer.importSegment(shard.owner.exportSegment(segment, false, scorerLimit));
        }
        return scorer;
    }

    /** Most steps are small enough to leave some segments unchanged. */
    private Step commitRandomStep(TestShard shard) {
        shard.clockMillis += random.nextInt(1000);
        return shard.commitStep(
                drawKeys(random.nextInt(random.nextInt(8) == 0 ? 200 : 3)), _ -> random.nextInt(-50, 50));
    }

    private List<Key> drawKeys(int count) {
        return random.ints(count, 0, ALL_KEYS.size())
                .distinct()
                .mapToObj(ALL_KEYS::get)
                .toList();
    }
}
