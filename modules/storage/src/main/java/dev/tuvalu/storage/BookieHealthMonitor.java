package dev.tuvalu.storage;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;

/**
 * Finds the bookies that fail or stall for this client, long before their registration expires. It counts failed
 * requests, and probes every bookie with a read, which also keeps connections authenticated and ready for a takeover.
 */
final class BookieHealthMonitor implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SUSPICION_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long ABSENT_LEDGER_ID = Long.MAX_VALUE;

    private final BookieClient client;
    private final MachineAwarePlacement placement;
    private final Map<BookieId, Long> probeStartNanos = new ConcurrentHashMap<>();
    private final Map<BookieId, Long> lastFailureNanos = new ConcurrentHashMap<>();
    private final PeriodicTask task;

    BookieHealthMonitor(BookieClient client, MachineAwarePlacement placement) {
        this.client = client;
        this.placement = placement;
        task = PeriodicTask.start("bookie-health-monitor", PROBE_INTERVAL, this::updateHealth);
    }

    /** Returns whether any of {@code bookies} refuses writes now, or has failed since {@code sinceNanos}. */
    boolean hasAnyFailed(Collection<BookieId> bookies, long sinceNanos) {
        return bookies.stream()
                .anyMatch(bookie -> !placement.getWritableBookies().contains(bookie)
                        || lastFailureNanos.getOrDefault(bookie, sinceNanos) - sinceNanos > 0);
    }

    @Override
    public void close() {
        task.close();
    }

    private void updateHealth() {
        long nowNanos = System.nanoTime();
        client.getFaultyBookies().forEach(bookie -> lastFailureNanos.put(bookie, nowNanos));
        Set<BookieId> registered = Sets.union(placement.getWritableBookies(), placement.getReadOnlyBookies());
        for (BookieId bookie : registered) {
            Long startNanos = probeStartNanos.putIfAbsent(bookie, nowNanos);
            if (startNanos == null) {
                sendProbe(bookie);
            } else if (nowNanos - startNanos > STALL_NANOS) {
                lastFailureNanos.put(bookie, nowNanos);
            }
        }
        placement.setSuspectedBookies(Sets.filter(
                lastFailureNanos.keySet(),
                bookie -> !registered.contains(bookie)
                        || nowNanos - lastFailureNanos.getOrDefault(bookie, nowNanos) < SUSPICION_NANOS));
    }

    private void sendProbe(BookieId bookie) {
        client.readEntry(
                bookie,
                ABSENT_LEDGER_ID,
                0,
                (code, _, _, _, _) -> {
                    if (code != Code.NoSuchLedgerExistsException && code != Code.NoSuchEntryException) {
                        lastFailureNanos.put(bookie, System.nanoTime());
                    }
                    probeStartNanos.remove(bookie);
                },
                null,
                BookieProtocol.FLAG_NONE);
    }
}
