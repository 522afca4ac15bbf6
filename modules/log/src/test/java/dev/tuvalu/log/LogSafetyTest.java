package dev.tuvalu.log;

import static dev.tuvalu.log.LogFixture.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.LogFixture.Node;
import dev.tuvalu.log.proto.LogLedger;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Scripts the interleaving that each safety rule of the log exists for. */
final class LogSafetyTest {
    private static final Duration SETTLE_TIME = Duration.ofMillis(300);

    private final LogFixture fixture = new LogFixture();
    private final Node first = fixture.startNode();
    private final Node second = fixture.startNode();
    private final LogWriter writer = fixture.awaitValue(first.log().takeOver(1));

    @Test
    void recoversBothOpenLedgersOldestFirst() {
        first.storage().holdResponse("compareAndSet");
        fixture.appendEntries(writer, 15);
        List<Long> openIds = listOpenLedgerIds();
        assertThat(openIds).hasSize(2);

        Runnable releaseRecovery = second.storage().holdResponse("recover");
        var takeover = second.log().takeOver(2);
        fixture.simulator.runFor(SETTLE_TIME);
        assertThat(second.storage().listCalls("recover")).containsExactly(openIds.getFirst());
        releaseRecovery.run();

        assertThat(fixture.awaitValue(takeover).getNextOffset()).isEqualTo(15);
        assertThat(second.storage().listCalls("recover")).isEqualTo(openIds);
        assertThat(fixture.awaitFailure(writer.append(createEntry(15)))).isNotNull();
    }

    @Test
    void padsTheLogOnlyAfterAnUnprovenEnd() {
        fixture.appendEntries(writer, 3);
        assertThat(fixture.awaitValue(second.log().takeOver(2, createEntry(99))).getNextOffset())
                .isEqualTo(3);

        second.storage().replaceResponse("isEndUnproven", true);
        LogWriter padded = fixture.awaitValue(second.log().takeOver(3, createEntry(99)));

        long paddedEnd = 3 + Log.PADDING_ENTRY_COUNT;
        assertThat(fixture.awaitValue(padded.append(createEntry(7)))).isEqualTo(paddedEnd);
        assertThat(fixture.readNumbers(first.log(), 2, 4)).containsExactly(2L, 99L);
        assertThat(fixture.readNumbers(first.log(), paddedEnd - 1, paddedEnd + 1))
                .containsExactly(99L, 7L);
    }

    @Test
    void refusesEveryTakeoverWhileLocked() {
        var editor = new LogEditor(LogFixture.NAME, second.storage().getStorage(), second.loop());
        fixture.awaitValue(editor.setLocked(true));
        assertThat(fixture.awaitFailure(second.log().takeOver(2))).hasMessageContaining("tuvalu recover");
        assertThat(fixture.awaitFailure(second.log().seal(2))).hasMessageContaining("tuvalu recover");

        fixture.awaitValue(editor.setLocked(false));
        assertThat(fixture.awaitValue(second.log().seal(2))).isZero();
    }

    @Test
    void listsNoThirdLedgerUntilThePreviousOneIsClosed() {
        first.storage().holdResponse("close");
        fixture.appendEntries(writer, 40);

        assertThat(fixture.getMetadata().getLedgersCount()).isEqualTo(2);
        assertThat(fixture.awaitValue(second.log().seal(2))).isEqualTo(40);
    }

    @Test
    void switchesLedgerOnlyAfterEveryAppendIsAcknowledged() {
        Runnable releaseListing = first.storage().holdResponse("compareAndSet");
        fixture.appendEntries(writer, 11);
        long nextLedgerId = listOpenLedgerIds().getLast();
        Runnable releaseAppend = first.storage().holdResponse("append");
        var unacknowledged = writer.append(createEntry(11));
        releaseListing.run();
        fixture.simulator.runFor(SETTLE_TIME);

        var following = writer.append(createEntry(12));
        fixture.simulator.runFor(SETTLE_TIME);
        assertThat(getStoredEntryCount(nextLedgerId)).isEqualTo(OpenLedger.HEADER_ENTRY_COUNT);

        releaseAppend.run();
        assertThat(fixture.awaitValue(following)).isEqualTo(12);
        assertThat(unacknowledged).isCompletedWithValue(11L);
        assertThat(getStoredEntryCount(nextLedgerId)).isEqualTo(OpenLedger.HEADER_ENTRY_COUNT + 1);
    }

    @Test
    void usesLedgerWhoseListingFailedButTookEffect() {
        first.storage().failResponse("compareAndSet");
        fixture.appendEntries(writer, 15);

        assertThat(fixture.getMetadata().getLedgersList())
                .extracting(LogLedger::getEntryCount)
                .containsExactly(11L, 0L);
        assertThat(fixture.readNumbers(second.log(), 0, 15)).hasSize(15);
    }

    @Test
    void keepsLedgerWhoseListingCanStillTakeEffect() {
        fixture.startCollector();
        fixture.appendEntries(writer, 10);
        Runnable applyListing = first.storage().failRequest("compareAndSet");
        first.storage().holdResponse("readLinearizable");
        fixture.appendEntries(writer, 1);
        fixture.simulator.runFor(LogFixture.SETTINGS.orphanDelay().multipliedBy(3));

        applyListing.run();
        fixture.simulator.runFor(SETTLE_TIME);

        assertThat(listOpenLedgerIds()).hasSize(2).isEqualTo(fixture.listLedgerIds());
        assertThat(fixture.awaitValue(second.log().seal(2))).isEqualTo(11);
    }

    @Test
    void deletesNoLedgerUntilItsRemovalIsStored() {
        fixture.appendEntries(writer, 15);
        first.storage().failRequest("compareAndSet");
        first.storage().holdResponse("readLinearizable");
        writer.truncate(15);
        fixture.simulator.runFor(SETTLE_TIME);

        assertThat(fixture.readNumbers(second.log(), 0, 15)).hasSize(15);
    }

    @Test
    void stopsWriterThatFindsItsListChanged() {
        second.storage().failRequest("recover");
        fixture.appendEntries(writer, 10);
        fixture.awaitFailure(second.log().takeOver(2));
        fixture.appendEntries(writer, 1);

        assertThat(fixture.awaitFailure(writer.append(createEntry(11)))).hasMessageContaining("taken over");
    }

    @Test
    void acknowledgesNothingAfterForgottenFence() {
        fixture.appendEntries(writer, 3);
        takeOverAndForgetFence();

        assertThat(fixture.awaitFailure(writer.append(createEntry(3)))).hasMessageContaining("fenced");
    }

    @Test
    void acknowledgesNoFirstAppendAfterForgottenFence() {
        takeOverAndForgetFence();

        assertThat(fixture.awaitFailure(writer.append(createEntry(0)))).hasMessageContaining("fenced");
    }

    @Test
    void checksTheFenceOnceAfterPauseAndContinues() {
        fixture.simulator.runFor(Timing.FENCE_MEMORY);
        fixture.appendEntries(writer, 5);

        assertThat(first.storage().listCalls("isOpen")).hasSize(1);
    }

    @Test
    void needsNoMetadataAfterPauseWithinTheFenceMemoryOfTheStore() {
        Storage storage = second.storage().getStorage();
        LedgerStore durableFences = Reflection.newProxy(
                LedgerStore.class,
                (_, method, arguments) -> method.getName().equals("getFenceMemory")
                        ? Duration.ofDays(1)
                        : method.invoke(storage.ledgers(), arguments));
        var monitored = new StorageHealth(new Storage(storage.metadata(), durableFences), second.loop());
        var log = new Log(LogFixture.NAME, monitored.getMonitoredStorage(), second.loop(), LogFixture.SETTINGS);
        LogWriter paused = fixture.awaitValue(log.takeOver(2));
        second.storage().failRequest("isOpen");

        fixture.simulator.runFor(Timing.FENCE_MEMORY.multipliedBy(5));

        assertThat(fixture.awaitValue(paused.append(createEntry(0)))).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "External bookies can forget a fence, so a paused writer needs ZooKeeper",
            withExceptions = AssertionError.class)
    void needsNoMetadataAfterPauseOnExternalBookies() {
        first.storage().failRequest("isOpen");
        fixture.simulator.runFor(Timing.FENCE_MEMORY.multipliedBy(5));

        var offset = writer.append(createEntry(0));
        fixture.simulator.runFor(SETTLE_TIME);

        assertThat(offset).isCompletedWithValue(0L);
    }

    @Test
    void reportsNoSealedHeadFromStaleMetadata() {
        fixture.awaitValue(first.log().seal(2));
        fixture.simulator.runFor(Duration.ofSeconds(5));
        fixture.appendEntries(fixture.awaitValue(first.log().takeOver(3)), 1);
        fixture.simulator.getMetadataStore().setStaleReadProbability(1);

        for (int attempt = 0; attempt < 10; attempt++) {
            assertThat(fixture.awaitFailure(second.log().readSealedHead())).hasMessageContaining("not sealed");
        }
        assertThat(second.storage().listCalls("recover")).isEmpty();
    }

    @Test
    void doesNotReadReusedOffsetFromCachedOpenLedger() {
        Log reader = fixture.startNode().log();
        fixture.appendEntries(writer, 2);
        assertThat(fixture.readNumbers(reader, 0, 2)).containsExactly(0L, 1L);
        LogWriter successor = fixture.awaitValue(second.log().takeOver(2));
        fixture.awaitValue(successor.append(createEntry(77)));

        assertThat(fixture.readNumbers(reader, 0, 3)).containsExactly(0L, 1L, 77L);
    }

    @Test
    void readerWaitsForTheEndOfRollover() {
        Runnable releaseClose = first.storage().holdResponse("close");
        fixture.appendEntries(writer, 15);
        fixture.simulator.schedule(Duration.ofMillis(100), releaseClose);

        assertThat(fixture.readNumbers(second.log(), 13, 15)).containsExactly(13L, 14L);
    }

    @Test
    void writerReadsBothLedgersOfARolloverThatLacksTheMetadataStore() {
        var _ = first.storage().holdResponse("close");
        fixture.appendEntries(writer, 15);
        assertThat(listOpenLedgerIds()).hasSize(2);
        fixture.simulator.getMetadataStore().getConditions().setUnavailable(true);
        fixture.appendEntries(writer, 5);

        assertThat(fixture.readNumbers(first.log(), 0, 20))
                .isEqualTo(LongStream.range(0, 20).boxed().toList());
    }

    private void takeOverAndForgetFence() {
        fixture.awaitValue(second.log().takeOver(2));
        fixture.simulator.runFor(Timing.FENCE_MEMORY.plusMillis(1));
        fixture.simulator.getLedgerStore().forgetFences();
    }

    private List<Long> listOpenLedgerIds() {
        return fixture.getMetadata().getLedgersList().stream()
                .filter(LedgerLists::isOpen)
                .map(LogLedger::getLedgerId)
                .toList();
    }

    private int getStoredEntryCount(long ledgerId) {
        return fixture.simulator.getLedgerStore().getCommittedEntries(ledgerId).size();
    }
}
