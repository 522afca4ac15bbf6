package dev.tuvalu.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.log.LogFixture.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class CheckpointStoreTest {
    private static final ByteString FIRST_CHUNK = ByteString.copyFromUtf8("first");
    private static final ByteString SECOND_CHUNK = ByteString.copyFromUtf8("second");

    private final LogFixture fixture = new LogFixture();
    private final Node node = fixture.startNode();
    private final CheckpointStore store = node.createCheckpointStore();

    @Test
    void hasNoCheckpointBeforeTheFirstCommit() {
        writeChunk(FIRST_CHUNK);

        assertThat(fixture.awaitValue(store.readLatest())).isEmpty();
    }

    @Test
    void returnsChunksOfAnySizeWithTheirVersions() {
        var random = new Random(1);
        List<ByteString> chunks = new ArrayList<>();
        CheckpointWriter writer = fixture.awaitValue(store.begin());
        int fragmentBytes = ChunkFragments.MAX_PAYLOAD_BYTES;
        for (int sizeBytes : new int[] {0, 1, fragmentBytes, fragmentBytes + 1, 10 * fragmentBytes, 7}) {
            byte[] bytes = new byte[sizeBytes];
            random.nextBytes(bytes);
            chunks.add(ByteString.copyFrom(bytes));
            var _ = writer.append(chunks.getLast());
        }
        fixture.awaitValue(writer.commit(4, 9));

        CheckpointReader reader = fixture.awaitValue(store.readLatest()).orElseThrow();
        assertThat(List.of(reader.getOldestVersion(), reader.getNewestVersion()))
                .containsExactly(4L, 9L);
        assertThat(readChunks().equals(chunks)).isTrue();
    }

    @Test
    void deletesTheReplacedAndTheAbortedCheckpoint() {
        fixture.awaitValue(writeChunk(FIRST_CHUNK).commit(1, 1));
        writeChunk(FIRST_CHUNK).abort();
        fixture.awaitValue(writeChunk(SECOND_CHUNK).commit(1, 2));

        assertThat(readChunks()).containsExactly(SECOND_CHUNK);
        assertThat(fixture.listLedgerIds()).hasSize(1);
    }

    @Test
    void writesAnAttachmentAgainOnceItsLedgerIsLost() {
        CheckpointWriter first = writeChunk(FIRST_CHUNK);
        fixture.awaitValue(first.appendAttachment(7, SECOND_CHUNK));
        fixture.awaitValue(first.commit(1, 1));
        long ledgerId = CheckpointReader.findAttachment(fixture.awaitValue(store.readMetadata()), 7)
                .orElseThrow()
                .getLedgerId();
        fixture.awaitValue(node.storage().getStorage().ledgers().delete(ledgerId));

        CheckpointWriter second = writeChunk(FIRST_CHUNK);
        assertThat(second.retainAttachment(7)).isTrue();
        assertThat(fixture.awaitFailure(second.commit(2, 2))).isNotNull();

        CheckpointWriter third = writeChunk(FIRST_CHUNK);
        assertThat(third.retainAttachment(7)).isFalse();
        fixture.awaitValue(third.appendAttachment(7, SECOND_CHUNK));
        fixture.awaitValue(third.commit(3, 3));
        CheckpointWriter fourth = writeChunk(FIRST_CHUNK);
        assertThat(fourth.retainAttachment(7)).isTrue();
        fixture.awaitValue(fourth.commit(4, 4));
    }

    @Test
    void refusesDecreasingOldestVersion() {
        fixture.awaitValue(writeChunk(FIRST_CHUNK).commit(10, 12));

        assertThat(fixture.awaitFailure(writeChunk(SECOND_CHUNK).commit(9, 20)))
                .hasMessageContaining("oldestVersion=9, committedOldestVersion=10");
        assertThat(readChunks()).containsExactly(FIRST_CHUNK);
    }

    @Test
    void commitsOneOfTwoConcurrentCheckpointsAndCollectsTheOther() {
        fixture.startCollector();
        CheckpointWriter loser = writeChunk(FIRST_CHUNK);
        CheckpointWriter winner = writeChunk(SECOND_CHUNK);
        fixture.awaitValue(winner.commit(1, 1));

        assertThat(fixture.awaitFailure(loser.commit(2, 2))).hasMessageContaining("Another writer");
        fixture.simulator.runFor(LogFixture.SETTINGS.orphanDelay().multipliedBy(2));
        assertThat(readChunks()).containsExactly(SECOND_CHUNK);
        assertThat(fixture.listLedgerIds()).hasSize(1);
    }

    @Test
    void deletesNeitherCheckpointWhileTheCommitCanStillTakeEffect() {
        fixture.startCollector();
        fixture.awaitValue(writeChunk(FIRST_CHUNK).commit(1, 1));
        CheckpointWriter writer = writeChunk(SECOND_CHUNK);
        Runnable applyCommit = node.storage().failRequest("compareAndSet");
        fixture.awaitFailure(writer.commit(2, 2));
        writer.abort();
        fixture.simulator.runFor(LogFixture.SETTINGS.orphanDelay().multipliedBy(3));
        assertThat(readChunks()).containsExactly(FIRST_CHUNK);

        applyCommit.run();
        fixture.simulator.runFor(Duration.ofSeconds(1));
        assertThat(readChunks()).containsExactly(SECOND_CHUNK);
    }

    @Test
    void refusesCommitWhenTheStoredLedgerIsShorter() {
        CheckpointWriter writer = writeChunk(FIRST_CHUNK);
        node.storage().replaceResponse("recover", 0L);

        assertThat(fixture.awaitFailure(writer.commit(1, 1))).hasMessageContaining("entryCount=0, expected 1");
        assertThat(fixture.awaitValue(store.readLatest())).isEmpty();
    }

    @Test
    void refusesCommitAfterFailedAppend() {
        CheckpointWriter writer = writeChunk(FIRST_CHUNK);
        node.storage().failRequest("append");
        fixture.awaitFailure(writer.append(SECOND_CHUNK));

        fixture.awaitFailure(writer.commit(1, 1));
        fixture.simulator.runFor(Duration.ofSeconds(1));
        assertThat(fixture.listLedgerIds()).isEmpty();
    }

    @Test
    void continuesOnNewLedgerWhenStorageNodeFails() {
        CheckpointWriter writer = writeChunk(FIRST_CHUNK);
        fixture.simulator.getLedgerStore().degradeLedgers();
        fixture.simulator.runFor(Duration.ofSeconds(10));
        fixture.awaitValue(writer.append(SECOND_CHUNK));
        fixture.awaitValue(writer.commit(1, 1));

        assertThat(fixture.listLedgerIds()).hasSize(2);
        assertThat(readChunks()).containsExactly(FIRST_CHUNK, SECOND_CHUNK);
    }

    private CheckpointWriter writeChunk(ByteString chunk) {
        CheckpointWriter writer = fixture.awaitValue(store.begin());
        fixture.awaitValue(writer.append(chunk));
        return writer;
    }

    private List<ByteString> readChunks() {
        CheckpointReader reader = fixture.awaitValue(store.readLatest()).orElseThrow();
        List<ByteString> chunks = new ArrayList<>();
        while (reader.hasNextChunk()) {
            chunks.add(fixture.awaitValue(reader.readNextChunk()));
        }
        return chunks;
    }
}
