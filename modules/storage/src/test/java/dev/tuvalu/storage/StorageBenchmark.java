package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestLedgers.LABEL;
import static dev.tuvalu.storage.TestLedgers.createEntry;
import static dev.tuvalu.storage.TestLedgers.createLedger;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the latency of appends and takeovers. It runs only when named with {@code -Dtest=StorageBenchmark}. */
class StorageBenchmark {
    private static final int LEDGER_COUNT = 16;
    private static final int APPENDS_PER_LEDGER = 300;
    private static final long APPEND_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

    private interface Fault {
        void apply(NodeProcess node) throws Exception;
    }

    @TempDir
    Path directory;

    @Test
    void measureAppends() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3, 4)) {
            LedgerStore ledgers = cluster.startAll().connect().ledgers();
            for (int entryBytes : new int[] {1_000, 1_000, 30_000, 150_000}) {
                ByteString entry = ByteString.copyFrom(new byte[entryBytes]);
                List<Long> latencyNanos = Collections.synchronizedList(new ArrayList<>());
                try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                    for (int index = 0; index < LEDGER_COUNT; index++) {
                        executor.execute(() -> appendOnSchedule(ledgers, entry, latencyNanos));
                    }
                }
                printPercentiles("append of " + entryBytes + " bytes", latencyNanos);
            }
        }
    }

    @Test
    void measureTakeovers() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3, 4)) {
            LedgerStore ledgers = cluster.startAll().connect().ledgers();
            List<NodeProcess> storageNodes = cluster.getStorageNodes().subList(0, 3);
            measureTakeovers(cluster, ledgers, "no fault", storageNodes, _ -> {});
            measureTakeovers(cluster, ledgers, "storage node paused", storageNodes, NodeProcess::pause);
            measureTakeovers(cluster, ledgers, "storage node killed", storageNodes, NodeProcess::kill);
            measureTakeovers(cluster, ledgers, "coordinator paused", cluster.getCoordinators(), NodeProcess::pause);
            measureTakeovers(cluster, ledgers, "coordinator killed", cluster.getCoordinators(), NodeProcess::kill);
        }
    }

    /** Latency runs from the scheduled time, so a stall counts for every append that it delays. */
    private static void appendOnSchedule(LedgerStore ledgers, ByteString entry, List<Long> latencyNanos) {
        LedgerWriter writer = createLedger(ledgers, 1);
        long scheduledNanos = System.nanoTime();
        for (int index = 0; index < APPENDS_PER_LEDGER; index++) {
            scheduledNanos += APPEND_INTERVAL_NANOS;
            LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            writer.append(entry).join();
            latencyNanos.add(System.nanoTime() - scheduledNanos);
        }
        ledgers.delete(writer.getLedgerId()).join();
    }

    /** Faults each node in turn, and at once takes over 12 ledgers: recover, read, create and append. */
    private static void measureTakeovers(
            TestCluster cluster, LedgerStore ledgers, String description, List<NodeProcess> nodes, Fault fault)
            throws Exception {
        for (NodeProcess node : nodes) {
            // The node of the previous round must be used for new ledgers again.
            while (cluster.getStorageNodes().size() > countUsedNodes(cluster, ledgers)) {
                Thread.sleep(Duration.ofMillis(500));
            }
            List<Long> ledgerIds = IntStream.range(0, 12)
                    .mapToObj(_ -> createLedger(ledgers, 20).getLedgerId())
                    .toList();
            fault.apply(node);
            long startNanos = System.nanoTime();
            List<CompletableFuture<Long>> takeovers = ledgerIds.stream()
                    .map(ledgerId -> ledgers.recover(ledgerId)
                            .thenCompose(_ -> ledgers.read(ledgerId, 0, 20, 1 << 20))
                            .thenCompose(_ -> ledgers.create(LABEL))
                            .thenCompose(writer -> writer.append(createEntry(0)))
                            .thenApply(_ -> System.nanoTime() - startNanos))
                    .toList();
            printPercentiles(
                    "takeover, " + description,
                    takeovers.stream().map(CompletableFuture::join).toList());
            cluster.startAll();
        }
    }

    private static long countUsedNodes(TestCluster cluster, LedgerStore ledgers) throws Exception {
        Set<BookieId> usedNodes = new HashSet<>();
        for (int index = 0; index < 8; index++) {
            usedNodes.addAll(cluster.readEnsembleIds(createLedger(ledgers, 1).getLedgerId()));
        }
        return usedNodes.size();
    }

    private static void printPercentiles(String description, List<Long> latencyNanos) {
        double[] millis =
                latencyNanos.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
        System.out.printf(
                "%s: p50 %.1f, p99 %.1f, maximum %.1f ms%n",
                description, millis[millis.length / 2], millis[millis.length * 99 / 100], millis[millis.length - 1]);
    }
}
