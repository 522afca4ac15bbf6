package dev.tuvalu.ingest.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.TestBatches;
import dev.tuvalu.ingest.proto.SourceFence;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fence with the end offset N has the IDs from N million on. */
final class SourceFencesTest {
    private static final long IDS_PER_OFFSET = 1_000_000;
    private static final long UNRELATED_ID = -1;

    private static final Schema SCHEMA = Schema.fromConfig(
            ConfigFactory.parseString("cluster.partitions = 256").withFallback(ConfigFactory.load()));

    /** It retains 32,768 IDs. */
    private final SourceFences fences = new SourceFences(0, SCHEMA);

    @ParameterizedTest
    @CsvSource({"8, 4096", "4096, 1"})
    void onlyTheOldestFenceBecomesGeneralAtALimit(int maxFenceCount, int idCount) {
        LongStream.rangeClosed(1, maxFenceCount).forEach(endOffset -> addFence(endOffset, idCount));
        assertThat(isFenced(0, UNRELATED_ID)).isFalse();

        addFence(maxFenceCount + 1, idCount);

        assertThat(isFenced(0, UNRELATED_ID)).isTrue();
        assertThat(isFenced(1, UNRELATED_ID)).isFalse();
        assertThat(isFenced(1, IDS_PER_OFFSET)).isFalse();
        assertThat(isFenced(1, 2 * IDS_PER_OFFSET + idCount - 1)).isTrue();
    }

    @Test
    void retainsOnlyTheLatestIdsAfterTheRetention() {
        addFence(1, SourceFences.MIN_ID_COUNT);
        addFence(2, SourceFences.MIN_ID_COUNT);
        fences.dropOldFences(SourceFences.RETENTION.toNanos());
        assertThat(isFenced(0, UNRELATED_ID)).isFalse();

        fences.dropOldFences(SourceFences.RETENTION.toNanos() + 1);

        assertThat(isFenced(0, UNRELATED_ID)).isTrue();
        assertThat(isFenced(1, UNRELATED_ID)).isFalse();
        assertThat(isFenced(1, 2 * IDS_PER_OFFSET)).isTrue();
    }

    /** The row 2 belongs to the number 3, and has a share of the numbers between 1 and 7. The row 2002 belongs to -3. */
    @ParameterizedTest
    @CsvSource({
        "2, 1, false",
        "2, 1.5, true",
        "2, 3, true",
        "2, 6.5, true",
        "2, 7, false",
        "2, -3, false",
        "2002, -3, true"
    })
    void fencesANumberByItsRows(long rowId, double number, boolean isFenced) {
        Schema schema = Schema.fromConfig(
                ConfigFactory.parseString("features.user.type = number").withFallback(ConfigFactory.load()));
        var numericFences = new SourceFences(0, schema);
        SendEventsRequest batch = TestBatches.createBatch(0, 1).toBuilder()
                .setColumns(0, Column.newBuilder().setFeature("user").addNumbers(number))
                .build();

        numericFences.addFence(
                SourceFence.newBuilder().addIds(rowId).build(), CompletableFuture.completedFuture(1L), 0);

        assertThat(numericFences.isFenced(BatchEncoder.encodeBatch(schema, batch).toBuilder()
                        .setObservedOffset(0)
                        .build()))
                .isEqualTo(isFenced);
    }

    private void addFence(long endOffset, int idCount) {
        var fence = SourceFence.newBuilder();
        LongStream.rangeClosed(1, idCount).forEach(index -> fence.addIds(endOffset * IDS_PER_OFFSET + idCount - index));
        fences.addFence(fence.build(), CompletableFuture.completedFuture(endOffset), 0);
    }

    private boolean isFenced(long observedOffset, long id) {
        return fences.isFenced(BatchEncoder.encodeBatch(SCHEMA, TestBatches.createBatch(id)).toBuilder()
                .setObservedOffset(observedOffset)
                .build());
    }
}
