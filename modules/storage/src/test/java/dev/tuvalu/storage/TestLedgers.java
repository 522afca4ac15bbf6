package dev.tuvalu.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Writes and verifies ledgers whose entries are a function of their number. */
public final class TestLedgers {
    static final LedgerLabel LABEL = new LedgerLabel("/logs/test", 7);

    private TestLedgers() {}

    public static ByteString createEntry(int entryNumber) {
        return ByteString.copyFromUtf8("entry %05d".formatted(entryNumber));
    }

    static LedgerWriter createLedger(LedgerStore ledgers, int entryCount) {
        LedgerWriter writer = TestCluster.retryUntilSuccess(() -> ledgers.create(LABEL));
        appendEntries(writer, 0, entryCount);
        return writer;
    }

    static void appendEntries(LedgerWriter writer, int firstEntry, int endEntry) {
        List<CompletableFuture<Long>> appends = IntStream.range(firstEntry, endEntry)
                .mapToObj(entryNumber -> writer.append(createEntry(entryNumber)))
                .toList();
        for (int index = 0; index < appends.size(); index++) {
            assertThat(appends.get(index).join()).isEqualTo(firstEntry + index);
        }
    }

    /** Returns at the first status that gives a healthy verdict. */
    static void waitUntilReplicated(LedgerStore ledgers) {
        TestCluster.waitUntil(() -> {
            StorageStatus status = ledgers.getStatus();
            assertThat(status.getNodesList())
                    .extracting(StorageStatus.Node::getState)
                    .containsOnly("writable");
            assertThat(status.getReplicationError()).isEmpty();
            assertThat(status.getUnderReplicatedLedgerCount()).isZero();
        });
    }

    static void waitUntilNodeIsMissing(LedgerStore ledgers) {
        TestCluster.waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .extracting(StorageStatus.Node::getState)
                .contains("missing"));
    }

    static void assertRecoversEntries(LedgerStore ledgers, long ledgerId, int expectedCount) {
        assertThat(TestCluster.retryUntilSuccess(() -> ledgers.recover(ledgerId)))
                .isEqualTo(expectedCount);
        assertHasEntries(ledgers, ledgerId, expectedCount);
    }

    /** Checks each response at once, so that a later failed read cannot hide wrong contents. */
    static void assertHasEntries(LedgerStore ledgers, long ledgerId, int expectedCount) {
        int entryCount = 0;
        while (entryCount < expectedCount) {
            for (ByteString entry : ledgers.read(ledgerId, entryCount, expectedCount - entryCount, 1 << 20)
                    .join()) {
                assertThat(entry).isEqualTo(createEntry(entryCount++));
            }
        }
        assertThat(entryCount).isEqualTo(expectedCount);
    }
}
