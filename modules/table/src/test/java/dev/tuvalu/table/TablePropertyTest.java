package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.step.EncodedStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

/** Compares the table with a {@link HashMap} under insertion, update, expiry, growth and changes of owner. */
class TablePropertyTest {
    private static final int ID_COUNT = 2000;
    /** Updates of at most 6 units have a scale of 1, so 4 bits represent them exactly. */
    private static final int MAX_EXACT_UNITS = 6;

    enum IdPattern {
        SEQUENTIAL,
        HIGH_BITS_ONLY,
        AROUND_ZERO_AND_MAXIMUM,
        RANDOM;

        long createId(int index) {
            return switch (this) {
                case SEQUENTIAL -> index;
                case HIGH_BITS_ONLY -> Long.reverse(index);
                case AROUND_ZERO_AND_MAXIMUM -> index - ID_COUNT / 2L;
                case RANDOM -> new SplittableRandom(index).nextLong();
            };
        }
    }

    private static final class ExpectedRow {
        private final short[] weights;
        private long eventCount;
        private long updateMillis;

        ExpectedRow(Key key, int dimension) {
            weights = new short[dimension + 1];
            weights[0] = FixedUpdates.computeInitialWeight(key.id());
        }
    }

    @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesHashMap(
            @ForAll IdPattern pattern,
            @ForAll UpdateEncoding encoding,
            @ForAll @IntRange(min = 1, max = 35) int dimension,
            @ForAll @IntRange(max = 3) int segmentBits,
            @ForAll long seed) {
        var random = new SplittableRandom(seed);
        List<Key> allKeys = new ArrayList<>();
        for (int index = 0; index < 2 * ID_COUNT; index++) {
            allKeys.add(new Key(index % 2, pattern.createId(index / 2)));
        }
        Map<Key, ExpectedRow> expected = new HashMap<>();
        try (var shard = new TestShard(dimension, new TableSettings(1 << segmentBits, 0, 0, encoding))) {
            for (int step = 0; step < 30; step++) {
                shard.clockMillis += random.nextInt(6000);
                Set<Key> keys = new LinkedHashSet<>();
                random.ints(random.nextInt(600), 0, allKeys.size()).forEach(index -> keys.add(allKeys.get(index)));
                int[] units = drawExactUnits(random, dimension, encoding);
                EncodedStep encoded =
                        shard.commitStep(keys, weight -> units[weight]).columns();

                assertThat(encoded.updatedCount())
                        .isEqualTo(keys.stream().filter(expected::containsKey).count());
                keys.forEach(key -> updateRow(expected, key, units, shard.clockMillis));
                assertThat(encoded.expiredCount()).isEqualTo(removeExpiredRows(shard, expected));
                if (random.nextInt(8) == 0) {
                    shard.replaceOwner();
                }
                verifyTable(shard.owner, allKeys, expected);
                verifyTable(shard.replica, allKeys, expected);
                assertThat(TestShard.digestRows(shard.replica)).isEqualTo(TestShard.digestRows(shard.owner));
            }
        }
    }

    /** Two bits are exact when all weights change by the same magnitude. */
    private static int[] drawExactUnits(SplittableRandom random, int dimension, UpdateEncoding encoding) {
        int magnitude = random.nextInt(MAX_EXACT_UNITS + 1);
        return random.ints(dimension + 1, -MAX_EXACT_UNITS, MAX_EXACT_UNITS + 1)
                .map(units -> encoding != UpdateEncoding.INT2 ? units : units < 0 ? -magnitude : magnitude)
                .toArray();
    }

    private static void updateRow(Map<Key, ExpectedRow> expected, Key key, int[] units, long clockMillis) {
        ExpectedRow row = expected.computeIfAbsent(key, _ -> new ExpectedRow(key, units.length - 1));
        for (int weight = 0; weight < units.length; weight++) {
            row.weights[weight] = (short) (row.weights[weight] + units[weight]);
        }
        row.eventCount++;
        row.updateMillis = clockMillis;
    }

    /** Removes the rows that are past their TTL and that the owner has removed; the scan may find others later. */
    private static int removeExpiredRows(TestShard shard, Map<Key, ExpectedRow> expected) {
        List<Key> idleKeys = expected.keySet().stream()
                .filter(key -> key.feature() == 0
                        && shard.clockMillis - expected.get(key).updateMillis > TestShard.SHORT_TTL_MILLIS)
                .toList();
        boolean[] presence = TestShard.readRows(shard.owner, idleKeys).getPresence();
        int previousSize = expected.size();
        for (int index = 0; index < idleKeys.size(); index++) {
            if (!presence[index]) {
                expected.remove(idleKeys.get(index));
            }
        }
        return previousSize - expected.size();
    }

    private static void verifyTable(ShardTable table, List<Key> keys, Map<Key, ExpectedRow> expected) {
        RowBatch rows = TestShard.readRows(table, keys);
        var expectedRows = new RowBatch(table.getLayout().dimension());
        expectedRows.reserveRows(keys.size());
        long[] eventCountsByFeature = new long[2];
        for (int index = 0; index < keys.size(); index++) {
            ExpectedRow row = expected.get(keys.get(index));
            if (row != null) {
                System.arraycopy(
                        row.weights, 0, expectedRows.getWeights(), index * row.weights.length, row.weights.length);
                expectedRows.getPresence()[index] = true;
                long eventCount = table.getLayout().hasOptimizerState() ? row.eventCount : 0;
                expectedRows.getEventCounts()[index] = eventCount;
                eventCountsByFeature[keys.get(index).feature()] += eventCount;
            }
        }
        assertThat(Arrays.mismatch(rows.getPresence(), expectedRows.getPresence()))
                .isEqualTo(-1);
        assertThat(Arrays.mismatch(rows.getWeights(), expectedRows.getWeights()))
                .isEqualTo(-1);
        assertThat(Arrays.mismatch(rows.getEventCounts(), expectedRows.getEventCounts()))
                .isEqualTo(-1);
        assertThat(eventCountsByFeature).containsExactly(table.getEventCount(0), table.getEventCount(1));
        var listedKeys = new KeyBatch();
        for (int segment = 0; segment < table.getLayout().segmentCount(); segment++) {
            table.listKeys(segment, listedKeys);
        }
        assertThat(table.getRowCount()).isEqualTo(expected.size()).isEqualTo(listedKeys.getSize());
    }
}
