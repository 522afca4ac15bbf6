package dev.tuvalu.table;

import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.digestRows;
import static dev.tuvalu.table.TestShard.digestTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.TestShard.Step;
import dev.tuvalu.table.codec.SegmentDigest;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardTableTest {
    @AutoClose
    private final TestShard shard = new TestShard(UpdateEncoding.INT4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchesUpFromSegmentsOfDifferentVersions(boolean hasOptimizerState) {
        shard.commitStep(createKeys(0, 0, 3000));
        ShardTable copy = shard.createUnloadedCopy(hasOptimizerState);
        for (int segment = 0; segment < 4; segment++) {
            assertThat(copy.getMinVersion()).isEqualTo(ShardTable.NO_VERSION);
            ByteString bytes = shard.owner.exportSegment(segment, hasOptimizerState);
            List<Step> bufferedSteps = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                shard.clockMillis += 5000;
                long startId = 500 * shard.owner.getMinVersion();
                bufferedSteps.add(shard.commitStep(createKeys(0, startId, startId + 2000)));
                bufferedSteps.getLast().applyTo(copy);
            }
            assertThat(copy.importSegment(bytes)).isEqualTo(segment);
            assertThat(copy.getSegmentVersion(segment)).isEqualTo(shard.owner.getMinVersion() - 3);
            assertThat(readVersion(copy)).isEqualTo(ShardTable.NO_VERSION);
            bufferedSteps.forEach(step -> step.applyTo(copy));
        }

        assertThat(readVersion(copy)).isEqualTo(13);
        assertThat(digestTable(copy)).isEqualTo(digestTable(hasOptimizerState ? shard.owner : shard.replica));
    }

    @Test
    void ignoresRepeatedAndNonConsecutiveSteps() {
        Step first = shard.commitStep(createKeys(0, 0, 10));
        List<SegmentDigest> digests = digestTable(shard.owner);
        first.applyTo(shard.owner);
        shard.owner.applyStep(3, 0, ByteString.EMPTY, ByteString.EMPTY);

        assertThat(shard.owner.getMaxVersion()).isEqualTo(1);
        assertThat(digestTable(shard.owner)).isEqualTo(digests);
    }

    @Test
    void encodesAStepWithoutChangesAsEmptyColumns() {
        EncodedStep step = shard.commitStep(List.of()).columns();

        assertThat(step.rows().size() + step.optimizer().size()).isZero();
        assertThat(readVersion(shard.replica)).isEqualTo(1);
    }

    @Test
    void separatesTheRowDigestFromTheOptimizerDigest() {
        List<Key> keys = createKeys(0, 0, 100);
        shard.commitStep(keys);
        SegmentDigest first = shard.owner.digestSegment(0);
        shard.commitStep(keys, _ -> 0);
        SegmentDigest second = shard.owner.digestSegment(0);
        shard.commitStep(keys, weight -> weight == 16 ? 1 : 0);

        assertThat(second.rowDigest()).isEqualTo(first.rowDigest());
        assertThat(second.optimizerDigest()).isNotEqualTo(first.optimizerDigest());
        assertThat(shard.owner.digestSegment(0).rowDigest()).isNotEqualTo(first.rowDigest());
    }

    @Test
    void importsATrainerSegmentIntoAReplicaOverAPresentOne() {
        shard.commitStep(createKeys(0, 0, 1000));
        shard.encodeStep(createKeys(0, 500, 2000), _ -> 1).applyTo(shard.owner);
        for (int segment = 0; segment < 4; segment++) {
            shard.replica.importSegment(shard.owner.exportSegment(segment, true));
        }

        assertThat(digestRows(shard.replica)).isEqualTo(digestRows(shard.owner));
        assertThat(shard.replica.getRowCount()).isEqualTo(2000);
    }

    @Test
    void readsOnlyTheShardsThatHaveATable() {
        List<Key> keys = createKeys(0, 1, 300);
        shard.commitStep(keys);
        KeyBatch batch = Key.createBatch(keys);
        var rows = new RowBatch(16);
        rows.reserveRows(keys.size());
        Arrays.fill(rows.getWeights(), (short) -9);
        long[] versions = {-9, -9, -9};
        new RowReader().readRows(new ShardTable[] {shard.replica, null, shard.replica}, batch, rows, versions, false);

        assertThat(versions).containsExactly(1, -9, 1);
        for (int index = 0; index < keys.size(); index++) {
            assertThat((int) TestShard.getWeights(rows, index)[16]).isEqualTo(batch.getShard(index, 3) == 1 ? -9 : 3);
        }
    }

    @Test
    void freesItsMemoryAndReportsNoVersionWhenClosed() {
        shard.commitStep(createKeys(0, 0, 5000));
        shard.owner.close();
        shard.replica.close();

        assertThat(shard.memory.getUsedBytes()).isZero();
        assertThat(readVersion(shard.replica)).isEqualTo(ShardTable.NO_VERSION);
        assertThatIllegalStateException().isThrownBy(() -> shard.replica.exportSegment(0, false));
    }

    @Test
    void reportsNoVersionWhenItsMemoryIsClosed() {
        shard.commitStep(createKeys(0, 0, 5000));
        shard.memory.close();

        assertThat(readVersion(shard.replica)).isEqualTo(ShardTable.NO_VERSION);
    }

    @Test
    void closesInsteadOfExposingAPartialStepAtTheMemoryLimit() {
        Step step = shard.commitStep(createKeys(0, 0, 5000));
        try (var memory = new TableMemory(100_000)) {
            ShardTable table = ShardTable.createEmpty(shard.replica.getLayout(), memory);

            assertThatThrownBy(() -> step.applyTo(table))
                    .isInstanceOf(TuvaluException.class)
                    .hasMessageContaining("table.max_memory is 100000 bytes");
            assertThat(readVersion(table)).isEqualTo(ShardTable.NO_VERSION);
            assertThat(memory.getUsedBytes()).isZero();
        }
    }

    @Test
    void staysWithinTheMemoryBudgetPerRow() {
        for (int step = 0; step < 20; step++) {
            shard.commitStep(createKeys(1, step * 2500L, (step + 1) * 2500L));
        }
        long totalBytes = shard.memory.getUsedBytes();
        shard.owner.close();
        long replicaBytes = shard.memory.getUsedBytes();

        assertThat(replicaBytes).isLessThan(56 * 50_000);
        assertThat(totalBytes - replicaBytes).isLessThan(72 * 50_000);
    }

    @Test
    void rejectsInvalidSettingsByName() {
        assertThat(TableSettings.fromConfig(ConfigFactory.load()).segmentCount())
                .isEqualTo(1024);
        for (String setting : List.of("table.segments=1000", "table.max_rows=-1", "table.update_encoding=int3")) {
            var config = ConfigFactory.parseString(setting).withFallback(ConfigFactory.load());
            assertThatThrownBy(() -> TableSettings.fromConfig(config))
                    .hasMessageStartingWith(setting.substring(0, setting.indexOf('=')));
        }
    }

    private static long readVersion(ShardTable table) {
        var rows = new RowBatch(16);
        rows.reserveRows(100);
        long[] versions = {-9};
        new RowReader()
                .readRows(new ShardTable[] {table}, Key.createBatch(createKeys(0, 0, 100)), rows, versions, true);
        return versions[0];
    }
}
