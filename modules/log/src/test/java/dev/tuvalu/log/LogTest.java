package dev.tuvalu.log;

import static dev.tuvalu.log.LogFixture.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.log.LogFixture.Node;
import dev.tuvalu.log.proto.LogMetadata;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LogTest {
    private final LogFixture fixture = new LogFixture();
    private final Node first = fixture.startNode();
    private final Node second = fixture.startNode();
    private final LogWriter writer = fixture.awaitValue(first.log().takeOver(5));

    @Test
    void keepsOffsetsConsecutiveAcrossRolloversAndTakeovers() {
        fixture.appendEntries(writer, 35);
        fixture.appendEntries(fixture.awaitValue(second.log().takeOver(6)), 15);

        assertThat(fixture.getMetadata().getLedgersCount()).isGreaterThan(4);
        assertThat(fixture.readNumbers(first.log(), 3, 50))
                .isEqualTo(LongStream.range(3, 50).boxed().toList());
    }

    @Test
    void refusesLowerEpochWithoutFencingTheWriter() {
        assertThat(fixture.awaitFailure(second.log().takeOver(4))).hasMessageContaining("epoch=4, storedEpoch=5");
        assertThat(fixture.awaitValue(writer.append(createEntry(0)))).isZero();
    }

    @Test
    void acceptsEqualEpochAfterTheWriterIsClosed() {
        fixture.appendEntries(writer, 2);
        CompletableFuture<Long> pending = writer.append(createEntry(2));
        writer.close();

        assertThat(pending).isCompletedExceptionally();
        assertThat(writer.append(createEntry(3))).isCompletedExceptionally();
        assertThat(fixture.awaitValue(first.log().takeOver(5)).getNextOffset()).isBetween(2L, 3L);
    }

    @Test
    void failsEveryLaterAppendAfterOneFails() {
        first.storage().failResponse("append");
        var failed = writer.append(createEntry(0));
        var following = writer.append(createEntry(1));

        assertThat(fixture.awaitFailure(failed)).hasMessageContaining("an append failed");
        assertThat(fixture.awaitFailure(following)).hasMessageContaining("an append failed");
        assertThat(writer.append(createEntry(2))).isCompletedExceptionally();
    }

    @Test
    void takesOverInFiveSequentialRoundTrips() {
        fixture.appendEntries(writer, 1);
        Duration oneWayDelay = Duration.ofMillis(50);
        fixture.simulator.getMetadataStore().setStaleReadProbability(0);
        fixture.simulator.getMetadataStore().getConditions().setDelayRange(oneWayDelay, oneWayDelay);
        fixture.simulator.getLedgerStore().getConditions().setDelayRange(oneWayDelay, oneWayDelay);
        long startNanos = fixture.simulator.getNanos();

        fixture.awaitValue(second.log().takeOver(6));

        assertThat((fixture.simulator.getNanos() - startNanos) / (2 * oneWayDelay.toNanos()))
                .isEqualTo(5);
    }

    @Test
    void readsTheHeadOnlyWhileSealed() {
        fixture.appendEntries(writer, 3);
        assertThat(fixture.awaitFailure(second.log().readSealedHead())).hasMessageContaining("not sealed");

        assertThat(fixture.awaitValue(second.log().seal(6))).isEqualTo(3);

        assertThat(fixture.awaitValue(first.log().readSealedHead())).isEqualTo(3);
        assertThat(fixture.awaitValue(first.log().takeOver(7)).getNextOffset()).isEqualTo(3);
    }

    @Test
    void rollsOverByAge() {
        fixture.appendEntries(writer, 1);
        fixture.simulator.runFor(LogFixture.SETTINGS.ledgerMaxAge());
        fixture.appendEntries(writer, 1);

        assertThat(fixture.getMetadata().getLedgersCount()).isEqualTo(2);
    }

    @Test
    void rollsOverWhenTheLedgerIsDegraded() {
        fixture.simulator.runFor(Duration.ofSeconds(3));
        fixture.simulator.getLedgerStore().degradeLedgers();
        fixture.appendEntries(writer, 3);

        assertThat(fixture.getMetadata().getLedgersCount()).isEqualTo(2);
    }

    @Test
    void boundsItsMetadataWhileEveryLedgerIsDegraded() {
        for (int index = 0; index < LogWriter.MAX_LEDGERS_FOR_REPAIR_ROLLOVER + 10; index++) {
            fixture.simulator.runFor(Duration.ofSeconds(3));
            fixture.simulator.getLedgerStore().degradeLedgers();
            fixture.awaitValue(writer.append(ByteString.EMPTY));
        }

        assertThat(fixture.getMetadata().getLedgersCount()).isEqualTo(LogWriter.MAX_LEDGERS_FOR_REPAIR_ROLLOVER);
    }

    @Test
    void continuesOnItsLedgerWhenCreationFails() {
        first.storage().failRequest("create");
        fixture.appendEntries(writer, 20);
        assertThat(fixture.getMetadata().getLedgersCount()).isEqualTo(1);

        fixture.appendEntries(writer, 15);
        assertThat(fixture.getMetadata().getLedgersCount()).isEqualTo(2);
    }

    @Test
    void continuesWhileTheMetadataStoreIsUnavailable() {
        fixture.simulator.getMetadataStore().getConditions().setUnavailable(true);
        fixture.appendEntries(writer, 100);
        fixture.simulator.getMetadataStore().getConditions().heal();
        fixture.appendEntries(writer, 60);

        assertThat(first.storage().listCalls("isOpen")).isEmpty();
        assertThat(fixture.getMetadata().getLedgersCount()).isGreaterThan(1);
        assertThat(fixture.readNumbers(second.log(), 0, 160)).hasSize(160).isSorted();
    }

    /** An ingest leader reads its log for a worker that has left the window of recent entries. */
    @Test
    void writerReadsItsOwnEntriesWhileTheMetadataStoreIsUnavailable() {
        fixture.simulator.getMetadataStore().getConditions().setUnavailable(true);
        fixture.appendEntries(writer, 1);

        CompletableFuture<List<ByteString>> read = first.log().readEntries(0, 1, 1 << 20);
        fixture.simulator.runFor(Duration.ofMinutes(1));

        assertThat(read).isCompletedWithValue(List.of(createEntry(0)));
    }

    @Test
    void deletesTruncatedLedgersAndReportsTheStartOffset() {
        fixture.appendEntries(writer, 35);
        fixture.readNumbers(second.log(), 0, 35);
        writer.truncate(25);
        fixture.simulator.runFor(Duration.ofMillis(100));

        long startOffset = fixture.getMetadata().getStartOffset();
        assertThat(startOffset).isBetween(15L, 25L).isEqualTo(writer.getStartOffset());
        assertThat(fixture.listLedgerIds()).hasSize(fixture.getMetadata().getLedgersCount());
        assertThat(fixture.awaitFailure(second.log().readEntries(0, 35, 100)))
                .isInstanceOfSatisfying(
                        LogTruncatedException.class,
                        error -> assertThat(error.getStartOffset()).isEqualTo(startOffset));
        assertThat(fixture.readNumbers(second.log(), 25, 26)).containsExactly(25L);
    }

    @Test
    void keepsRecoveredLedgerForTheOrphanDelay() {
        fixture.startCollector();
        fixture.appendEntries(writer, 3);
        long recoveredId = fixture.getMetadata().getLedgers(0).getLedgerId();
        fixture.awaitValue(second.log().takeOver(6)).truncate(3);

        fixture.simulator.runFor(LogFixture.SETTINGS.orphanDelay());
        assertThat(fixture.listLedgerIds()).contains(recoveredId);
        fixture.simulator.runFor(LogFixture.SETTINGS.orphanDelay());
        assertThat(fixture.listLedgerIds())
                .containsExactly(fixture.getMetadata().getLedgers(0).getLedgerId());
    }

    @Test
    void estimatesRetainedBytesAfterTakeover() {
        fixture.appendEntries(writer, 25);
        LogWriter successor = fixture.awaitValue(second.log().takeOver(6));
        fixture.appendEntries(successor, 2);

        assertThat(successor.getRetainedBytes(4)).isEqualTo(23 * 10);
    }

    @Test
    void reportsLedgerThatLostItsHeader() {
        second.storage().replaceResponse("recover", 0L);

        assertThat(fixture.awaitFailure(second.log().takeOver(6))).hasMessageContaining("lost committed entries");
    }

    @Test
    void refusesNewerAndCorruptMetadata() {
        ByteString newer = LogMetadata.newBuilder().setFormatVersion(3).build().toByteString();
        String path = Log.PATH_PREFIX + LogFixture.NAME;
        for (ByteString value : List.of(newer, ByteString.copyFrom(new byte[] {-1}))) {
            long version = fixture.simulator.getMetadataStore().getValue(path).version();
            fixture.awaitValue(second.storage().getStorage().metadata().compareAndSet(path, version, value));

            assertThat(fixture.awaitFailure(second.log().takeOver(6)))
                    .hasMessageContaining(
                            value.equals(newer) ? "formatVersion=3, expected 1 to 2" : "Corrupt metadata");
        }
    }
}
