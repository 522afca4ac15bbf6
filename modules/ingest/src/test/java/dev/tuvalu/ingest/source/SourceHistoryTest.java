package dev.tuvalu.ingest.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.SourceUpdate;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.partition.UndoLog;
import dev.tuvalu.ingest.proto.PartitionHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SourceHistoryTest {
    private static final long START_OFFSET = 100;

    private final SourceOffsets sources = new SourceOffsets(PartitionHeader.getDefaultInstance());
    private final SourceHistory history = new SourceHistory(sources, START_OFFSET, 0, 0);

    @Test
    void returnsTheSourcesOfEveryEarlierOffset() {
        var random = new SplittableRandom(1);
        var expected = new ArrayList<List<Source>>();
        for (int index = 0; index < 200; index++) {
            expected.add(sources.listSources().getSourcesList());
            commitEntry(Stream.generate(() -> drawBatch(random))
                    .limit(random.nextInt(4))
                    .toList());
        }

        for (int index = 0; index < expected.size(); index++) {
            assertThat(history.listSourcesAt(START_OFFSET + index).getSourcesList())
                    .containsExactlyInAnyOrderElementsOf(expected.get(index));
        }
        assertIsStale(START_OFFSET - 1);
        assertIsStale(START_OFFSET + 201);
    }

    @Test
    void keepsAChangeForTheRetentionAfterItIsTrained() {
        long retentionNanos = UndoLog.TRAINED_RETENTION.toNanos();
        commitEntry(List.of(createBatch("a", 1, ByteString.EMPTY)));
        history.dropTrainedChanges(START_OFFSET, retentionNanos);
        history.dropTrainedChanges(START_OFFSET + 1, 2 * retentionNanos);
        history.dropTrainedChanges(START_OFFSET + 1, 3 * retentionNanos - 1);
        assertThat(history.listSourcesAt(START_OFFSET).getSourcesList()).isEmpty();

        history.dropTrainedChanges(START_OFFSET + 1, 3 * retentionNanos);

        assertIsStale(START_OFFSET);
        assertThat(history.listSourcesAt(START_OFFSET + 1).getSourcesList()).hasSize(1);
    }

    @Test
    void dropsTheOldestChangesAtItsCapacity() {
        for (int offset = 1; offset <= 10; offset++) {
            commitEntry(List.of(createBatch("a", offset, ByteString.copyFrom(new byte[1 << 20]))));
        }

        assertIsStale(START_OFFSET + 6);
        assertThat(history.listSourcesAt(START_OFFSET + 7).getSources(0).getOffset())
                .isEqualTo(7);
    }

    private void assertIsStale(long offset) {
        assertThatThrownBy(() -> history.listSourcesAt(offset))
                .isInstanceOfSatisfying(
                        TuvaluException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.STALE));
    }

    private void commitEntry(List<StoredBatch> batches) {
        history.recordEntry(batches);
        sources.addBatches(batches);
    }

    private static StoredBatch drawBatch(RandomGenerator random) {
        String name = "source-" + random.nextInt(3);
        var update = SourceUpdate.newBuilder();
        return switch (random.nextInt(4)) {
            case 0 ->
                StoredBatch.newBuilder()
                        .setSourceUpdate(update.addRemovedNames(name))
                        .build();
            case 1 ->
                StoredBatch.newBuilder()
                        .setSourceUpdate(update.addSources(
                                Source.newBuilder().setName(name).setOffset(random.nextInt(100))))
                        .build();
            default -> createBatch(name, random.nextInt(100), ByteString.copyFromUtf8("state-" + random.nextInt()));
        };
    }

    private static StoredBatch createBatch(String name, long endOffset, ByteString state) {
        Fingerprint fingerprint = SourceNames.getFingerprint(name);
        return StoredBatch.newBuilder()
                .setFingerprintHigh(fingerprint.high())
                .setFingerprintLow(fingerprint.low())
                .setSource(SourceRange.newBuilder()
                        .setName(name)
                        .setEndOffset(endOffset)
                        .setState(state))
                .build();
    }
}
