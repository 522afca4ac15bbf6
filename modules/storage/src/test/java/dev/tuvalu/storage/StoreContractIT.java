package dev.tuvalu.storage;

import static dev.tuvalu.core.storage.MetadataStore.ABSENT_VERSION;
import static dev.tuvalu.storage.TestLedgers.LABEL;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createEntry;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.storage.zookeeper.ZooKeeperMetadataStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The contracts of both stores, without faults, between two clients. */
class StoreContractIT {
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");

    @AutoClose
    private static TestCluster cluster;

    private static Storage first;
    private static Storage second;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        cluster = new TestCluster(directory, 1, 3);
        // This client exists before any server does.
        first = cluster.connectClient().getStorage();
        second = cluster.startAll().connect();
    }

    @Test
    void versionsCountWritesFromZero() {
        assertThat(first.metadata().read("/a/b").join())
                .isEqualTo(new VersionedValue(ByteString.EMPTY, ABSENT_VERSION));
        assertThat(first.metadata()
                        .compareAndSet("/a/b", ABSENT_VERSION, ByteString.EMPTY)
                        .join())
                .isZero();
        assertThat(first.metadata().compareAndSet("/a/b", 0, VALUE).join()).isOne();
        assertThat(second.metadata().readLinearizable("/a/b").join()).isEqualTo(new VersionedValue(VALUE, 1));
        assertThat(second.metadata().read("/a").join().version()).isEqualTo(ABSENT_VERSION);
    }

    @Test
    void exactlyOneOfConcurrentWritesSucceeds() {
        for (long version : new long[] {ABSENT_VERSION, 0}) {
            List<CompletableFuture<Boolean>> outcomes = IntStream.range(0, 8)
                    .mapToObj(index -> (index % 2 == 0 ? first : second)
                            .metadata()
                            .compareAndSet("/contended", version, VALUE)
                            .handle((_, error) -> error == null))
                    .toList();
            assertThat(outcomes).filteredOn(CompletableFuture::join).hasSize(1);
        }
    }

    @Test
    void refusesAnOversizedValue() {
        ByteString largest = ByteString.copyFrom(new byte[ZooKeeperMetadataStore.MAX_VALUE_BYTES]);
        first.metadata().compareAndSet("/large", ABSENT_VERSION, largest).join();
        assertFails(first.metadata().compareAndSet("/large", 0, largest.concat(VALUE)), ErrorCode.TOO_LARGE);
        assertThat(first.metadata().read("/large").join()).isEqualTo(new VersionedValue(largest, 0));
    }

    @Test
    void readsTheLastCommittedEntryOfAnOpenLedgerWithoutFencing() {
        LedgerWriter writer = createLedger(first.ledgers(), 10);
        assertHasEntries(second.ledgers(), writer.getLedgerId(), 10);
        appendEntries(writer, 10, 2_000);
        assertHasEntries(second.ledgers(), writer.getLedgerId(), 2_000);
        assertThat(second.ledgers().isOpen(writer.getLedgerId()).join()).isTrue();
    }

    @Test
    void limitsAReadByCountAndBytesButReturnsOneEntry() {
        long ledgerId = createLedger(first.ledgers(), 100).getLedgerId();
        assertThat(second.ledgers().read(ledgerId, 5, 2, 1 << 20).join())
                .containsExactly(createEntry(5), createEntry(6));
        assertThat(second.ledgers().read(ledgerId, 5, 95, 1).join()).containsExactly(createEntry(5));
        assertThat(second.ledgers().read(ledgerId, 5, 95, 500).join()).hasSizeBetween(2, 50);
    }

    @Test
    void recoveryFencesTheWriter() {
        LedgerWriter writer = createLedger(first.ledgers(), 50);
        assertRecoversEntries(second.ledgers(), writer.getLedgerId(), 50);
        assertThat(first.ledgers().isOpen(writer.getLedgerId()).join()).isFalse();
        assertFails(writer.append(VALUE), ErrorCode.UNAVAILABLE);
        assertFails(writer.append(VALUE), ErrorCode.UNAVAILABLE);
        assertRecoversEntries(first.ledgers(), writer.getLedgerId(), 50);
    }

    @Test
    void concurrentRecoveriesAgreeAndKeepEveryAcknowledgedEntry() {
        for (int round = 0; round < 10; round++) {
            LedgerWriter writer = createLedger(first.ledgers(), 1);
            List<CompletableFuture<Long>> recoveries = List.of(
                    first.ledgers().recover(writer.getLedgerId()),
                    second.ledgers().recover(writer.getLedgerId()));
            List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
            while (!recoveries.getFirst().isDone() && !recoveries.getLast().isDone()) {
                outcomes.add(writer.append(createEntry(outcomes.size() + 1)).handle((_, error) -> error == null));
                outcomes.get(Math.max(0, outcomes.size() - 20)).join();
            }
            List<Boolean> acknowledged =
                    outcomes.stream().map(CompletableFuture::join).toList();
            long entryCount = recoveries.getFirst().join();
            assertThat(recoveries.getLast().join()).isEqualTo(entryCount);
            assertThat(acknowledged).isSortedAccordingTo((left, right) -> Boolean.compare(right, left));
            assertThat(entryCount).isGreaterThan(acknowledged.lastIndexOf(true) + 1L);
            assertHasEntries(second.ledgers(), writer.getLedgerId(), (int) entryCount);
        }
    }

    @Test
    void closedAndEmptyLedgersHaveTheirEntryCounts() {
        LedgerWriter closed = createLedger(first.ledgers(), 3);
        closed.close().join();
        assertThat(second.ledgers().isOpen(closed.getLedgerId()).join()).isFalse();
        assertFails(closed.append(VALUE), ErrorCode.UNAVAILABLE);
        assertRecoversEntries(second.ledgers(), closed.getLedgerId(), 3);
        assertRecoversEntries(second.ledgers(), createLedger(first.ledgers(), 0).getLedgerId(), 0);
    }

    @Test
    void storesTheLargestEntryAndRefusesALargerOne() {
        byte[] bytes = new byte[LedgerStore.MAX_ENTRY_BYTES];
        new SplittableRandom(1).nextBytes(bytes);
        ByteString largest = UnsafeByteOperations.unsafeWrap(bytes);
        LedgerWriter writer = createLedger(first.ledgers(), 0);
        assertThat(writer.append(largest).join()).isZero();
        assertFails(writer.append(largest.concat(VALUE)), ErrorCode.TOO_LARGE);
        assertFails(writer.append(VALUE), ErrorCode.TOO_LARGE);
        assertThat(second.ledgers().recover(writer.getLedgerId()).join()).isOne();
        assertThat(second.ledgers().read(writer.getLedgerId(), 0, 1, 1).join().equals(List.of(largest)))
                .isTrue();
    }

    @Test
    void listsOnlyThisClustersLedgersUntilTheyAreDeleted() {
        Storage otherCluster = cluster.connect("storage.metadata_root = /other");
        long foreignId = createLedger(otherCluster.ledgers(), 1).getLedgerId();
        long ledgerId = createLedger(first.ledgers(), 1).getLedgerId();
        assertThat(second.ledgers().listLedgers().join())
                .contains(new LabeledLedger(ledgerId, LABEL))
                .doesNotContain(new LabeledLedger(foreignId, LABEL));

        second.ledgers().delete(ledgerId).join();
        second.ledgers().delete(ledgerId).join();
        assertThat(second.ledgers().listLedgers().join()).doesNotContain(new LabeledLedger(ledgerId, LABEL));
        assertThat(first.ledgers().isOpen(ledgerId).join()).isFalse();
        assertFails(first.ledgers().recover(ledgerId), ErrorCode.UNAVAILABLE);
        assertFails(first.ledgers().read(ledgerId, 0, 1, 1), ErrorCode.UNAVAILABLE);
    }

    @Test
    void newLedgerNeverHasTheEntriesOfAForgottenOne() throws Exception {
        long latestId = createLedger(first.ledgers(), 1).getLedgerId();
        cluster.createForgottenLedger(latestId + 1);

        long ledgerId = createLedger(first.ledgers(), 0).getLedgerId();

        assertThat(second.ledgers().recover(ledgerId).join()).isZero();
    }

    private static void assertFails(CompletableFuture<?> future, ErrorCode expectedCode) {
        assertThatThrownBy(future::join)
                .cause()
                .isInstanceOfSatisfying(
                        TuvaluException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }
}
