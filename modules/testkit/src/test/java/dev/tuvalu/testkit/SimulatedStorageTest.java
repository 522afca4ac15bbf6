package dev.tuvalu.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.MetadataStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SimulatedStorageTest {
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");
    private static final int TRIAL_COUNT = 50;

    private final Simulator simulator = new Simulator(1);
    private final SimulatedProcess process =
            simulator.startProcess("node", ConfigFactory.defaultReference(), 1, _ -> {});
    private final MetadataStore metadata = process.getStorage().metadata();
    private final LedgerStore ledgers = process.getStorage().ledgers();

    private <T> CompletableFuture<T> awaitCompletion(CompletableFuture<T> future) {
        simulator.runUntil(future::isDone, Duration.ofSeconds(5));
        return future;
    }

    private <T> T awaitValue(CompletableFuture<T> future) {
        return awaitCompletion(future).join();
    }

    private LedgerWriter createLedgerWithOneEntry() {
        LedgerWriter writer = awaitValue(ledgers.create(new LedgerLabel("/logs/a", 0)));
        assertThat(awaitValue(writer.append(VALUE))).isZero();
        return writer;
    }

    @Test
    void onlyPlainReadsAreStale() {
        var plainVersions = new HashSet<Long>();
        awaitValue(metadata.compareAndSet("/a", MetadataStore.ABSENT_VERSION, VALUE));
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            plainVersions.add(awaitValue(metadata.read("/a")).version());
            assertThat(awaitValue(metadata.readLinearizable("/a")).version()).isZero();
        }

        assertThat(plainVersions).containsExactlyInAnyOrder(MetadataStore.ABSENT_VERSION, 0L);
        assertThat(awaitCompletion(metadata.compareAndSet("/a", 1, VALUE))).isCompletedExceptionally();
    }

    @Test
    void failedWriteMayTakeEffectLater() {
        simulator.getMetadataStore().getConditions().setDisconnected(process, true);
        int lateCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            String path = "/" + trial;
            assertThat(awaitCompletion(metadata.compareAndSet(path, MetadataStore.ABSENT_VERSION, VALUE)))
                    .isCompletedExceptionally();
            long versionAtFailure = simulator.getMetadataStore().getValue(path).version();
            simulator.runFor(Duration.ofSeconds(3));
            lateCount += simulator.getMetadataStore().getValue(path).version() > versionAtFailure ? 1 : 0;
        }

        assertThat(lateCount).isBetween(1, TRIAL_COUNT - 1);
    }

    @Test
    void recoveryKeepsAcknowledgedEntriesAndSometimesFailedOnes() {
        var entryCounts = new HashSet<Long>();
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            LedgerWriter writer = createLedgerWithOneEntry();
            simulator.getLedgerStore().getConditions().setUnavailable(true);
            assertThat(awaitCompletion(writer.append(VALUE))).isCompletedExceptionally();
            simulator.getLedgerStore().getConditions().heal();
            assertThat(awaitCompletion(writer.append(VALUE))).isCompletedExceptionally();
            entryCounts.add(awaitValue(ledgers.recover(writer.getLedgerId())));
        }

        assertThat(entryCounts).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void recentFenceCannotBeForgotten() {
        LedgerWriter writer = createLedgerWithOneEntry();
        awaitValue(ledgers.recover(writer.getLedgerId()));
        simulator.runFor(Duration.ofMillis(990));
        simulator.getLedgerStore().forgetFences();

        assertThat(awaitCompletion(writer.append(VALUE))).isCompletedExceptionally();
    }

    @Test
    void forgottenFenceAcknowledgesAndLosesEntry() {
        LedgerWriter writer = createLedgerWithOneEntry();
        awaitValue(ledgers.recover(writer.getLedgerId()));
        simulator.runFor(Duration.ofMillis(1001));
        simulator.getLedgerStore().forgetFences();

        assertThat(awaitValue(writer.append(VALUE))).isEqualTo(1);
        assertThat(awaitValue(ledgers.isOpen(writer.getLedgerId()))).isFalse();
        assertThat(simulator.getLedgerStore().getCommittedEntries(writer.getLedgerId()))
                .containsExactly(VALUE);
    }
}
