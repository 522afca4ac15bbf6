package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.Sets;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.common.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.BookieProtocol;

/**
 * Finds the bookies that fail, stall or are slow for this client, long before any registration expires. It counts failed
 * requests, and probes every bookie with a read, which also keeps connections authenticated and ready for a takeover.
 * A client that appends only heartbeats, or nothing, probes less often until it sees a symptom.
 */
final class BookieHealthMonitor implements AutoCloseable {

    private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
    private static final int ROUNDS_PER_IDLE_PROBE = 4;
    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SUSPICION_NANOS = Duration.ofSeconds(5).toNanos();
    static final long ABSENT_LEDGER_ID = Long.MAX_VALUE;

    private final BookieClient client;
    private final MachineAwarePlacement placement;
    private final Map<BookieId, Long> probeStartNanos = new ConcurrentHashMap<>();
    private final Map<BookieId, Long> lastFailureNanos = new ConcurrentHashMap<>();
    private final BookieLatencies latencies;
    private final PeriodicTask task;
    private Set<BookieId> probedBookies = Set.of();
    private int skippedRoundCount;

    BookieHealthMonitor(BookieClient client, MachineAwarePlacement placement, BookieLatencies latencies) {
        this.latencies = latencies;
        this.client = client;
        this.placement = placement;
        task = PeriodicTask.start("bookie-health-monitor", PROBE_INTERVAL, this::updateHealth);
    }

    /**
     * Returns whether any member of {@code ensemble} refuses writes now, has failed since {@code sinceNanos}, or is slow
     * while the healthy bookies could store a ledger that spans as many zones.
     */
    boolean isDegraded(Collection<BookieId> ensemble, int ackQuorum, long sinceNanos) {
        return ensemble.stream()
                        .anyMatch(bookie -> !placement.getWritableBookies().contains(bookie)
                                || lastFailureNanos.getOrDefault(bookie, sinceNanos) - sinceNanos > 0)
                || (latencies.shouldRollOver(ensemble, ackQuorum) && canAvoidSuspectedBookies(ackQuorum));
    }

    /** Returns whether {@code code} is a working bookie's result for a read of {@link #ABSENT_LEDGER_ID}. */
    static boolean isProbeResponse(int code) {
        return code == Code.NoSuchLedgerExistsException || code == Code.NoSuchEntryException;
    }

    @Override
    public void close() {
        task.close();
    }

    private boolean canAvoidSuspectedBookies(int ackQuorum) {
        return placement.chooseAckQuorumWithout(placement.getSuspectedBookies()).orElse(Integer.MAX_VALUE) <= ackQuorum;
    }

    private void updateHealth() {
        placement.reloadMachines();
        long nowNanos = System.nanoTime();
        client.getFaultyBookies().forEach(bookie -> lastFailureNanos.put(bookie, nowNanos));
        Set<BookieId> registered = Sets.union(placement.getWritableBookies(), placement.getReadOnlyBookies());
        boolean isIdle = latencies.isIdle()
                && probeStartNanos.isEmpty()
                && probedBookies.containsAll(registered)
                && lastFailureNanos.values().stream().allMatch(nanos -> nowNanos - nanos > 2 * SUSPICION_NANOS);
        skippedRoundCount = isIdle ? (skippedRoundCount + 1) % ROUNDS_PER_IDLE_PROBE : 0;
        probedBookies = Set.copyOf(registered);
        List<BookieId> stalled = new ArrayList<>();
        for (BookieId bookie : skippedRoundCount == 0 ? probedBookies : Set.<BookieId>of()) {
            Long startNanos = probeStartNanos.putIfAbsent(bookie, nowNanos);
            if (startNanos == null) {
                sendProbe(bookie);
            } else {
                latencies.recordDelay(bookie, (double) (nowNanos - startNanos));
                if (latencies.getStallNanos(bookie, startNanos, nowNanos) > STALL_NANOS) {
                    lastFailureNanos.put(bookie, nowNanos);
                    stalled.add(bookie);
                }
            }
        }
        latencies.completeRound(registered);

        Set<BookieId> failed = Sets.filter(
                lastFailureNanos.keySet(),
                bookie -> !registered.contains(bookie)
                        || nowNanos - lastFailureNanos.getOrDefault(bookie, nowNanos) < SUSPICION_NANOS);
        placement.setSuspectedBookies(failed, Sets.filter(registered, latencies::isLate));
        stalled.forEach(this::disconnectIfReplaceable);
    }

    /**
     * A ledger in two zones waits for each of its bookies, and replaces one only after a failed request. Closing the
     * connection fails the requests long before their timeout.
     */
    private void disconnectIfReplaceable(BookieId bookie) {
        if (placement.chooseAckQuorum().orElse(0) == LedgerStore.COPY_COUNT
                && canAvoidSuspectedBookies(LedgerStore.COPY_COUNT)) {
            ((BookieClientImpl) client).lookupClient(bookie).disconnect(/* wait= */ false);
        }
    }

    private void sendProbe(BookieId bookie) {
        long startNanos = System.nanoTime();
        client.readEntry(
                bookie,
                ABSENT_LEDGER_ID,
                0,
                (code, _, _, _, _) -> {
                    if (!isProbeResponse(code)) {
                        lastFailureNanos.put(bookie, System.nanoTime());
                    }
                    latencies.recordDelay(bookie, (double) (System.nanoTime() - startNanos));
                    probeStartNanos.remove(bookie);
                },
                null,
                BookieProtocol.FLAG_NONE);
    }
}
