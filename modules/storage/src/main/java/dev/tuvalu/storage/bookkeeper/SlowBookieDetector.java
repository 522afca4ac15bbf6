package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import dev.tuvalu.core.cluster.PeerHealth;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.bookkeeper.client.BookKeeperClientStats;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.stats.Counter;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.stats.OpStatsLogger;
import org.apache.bookkeeper.stats.StatsLogger;

/**
 * Finds the bookies that are much slower for this client than their peers. Appends and probes are compared separately:
 * only appends wait for a disk, and only probes reach a bookie that holds none of the client's ledgers. Thread-safe.
 */
final class SlowBookieDetector {
    private static final Duration MIN_EXCESS_DELAY = Duration.ofMillis(20);

    private final PeerHealth<BookieId> appends = new PeerHealth<>(MIN_EXCESS_DELAY);
    private final PeerHealth<BookieId> probes = new PeerHealth<>(MIN_EXCESS_DELAY);

    /** For each bookie, the first append since its latest response. A stalled disk yields no other sample. */
    private final Map<BookieId, Long> pendingSinceNanos = new HashMap<>();

    private final LongSupplier clockNanos;

    SlowBookieDetector(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    synchronized void recordProbe(BookieId bookie, long delayNanos) {
        probes.recordDelay(bookie, delayNanos, clockNanos.getAsLong());
    }

    /** Returns the slow ones of the {@code registered} bookies. Call it a few times per second. */
    synchronized Set<BookieId> updateSlowBookies(List<BookieId> registered) {
        long nowNanos = clockNanos.getAsLong();
        pendingSinceNanos.keySet().retainAll(registered);
        pendingSinceNanos.forEach((bookie, sinceNanos) -> appends.recordDelay(bookie, nowNanos - sinceNanos, nowNanos));
        return Sets.union(appends.updateSlowPeers(registered, nowNanos), probes.updateSlowPeers(registered, nowNanos));
    }

    /** Returns the statistics logger for BookKeeper's client, which reveals each bookie's responses in no other way. */
    StatsLogger createStatsLogger() {
        return new NullStatsLogger() {
            @Override
            public StatsLogger scopeLabel(String name, String value) {
                return name.equals(BookKeeperClientStats.BOOKIE_LABEL) ? new BookieStats(BookieId.parse(value)) : this;
            }
        };
    }

    private synchronized void recordAppendStart(BookieId bookie) {
        pendingSinceNanos.putIfAbsent(bookie, clockNanos.getAsLong());
    }

    private synchronized void recordAppendEnd(BookieId bookie, long delayNanos) {
        pendingSinceNanos.remove(bookie);
        appends.recordDelay(bookie, delayNanos, clockNanos.getAsLong());
    }

    private final class BookieStats extends NullStatsLogger {
        private final BookieId bookie;

        BookieStats(BookieId bookie) {
            this.bookie = bookie;
        }

        @Override
        public Counter getCounter(String name) {
            return name.equals(BookKeeperClientStats.ADD_OP_OUTSTANDING)
                    ? observeCalls(Counter.class, super.getCounter(name), Set.of("inc"), _ -> recordAppendStart(bookie))
                    : super.getCounter(name);
        }

        @Override
        public OpStatsLogger getOpStatsLogger(String name) {
            return name.equals(BookKeeperClientStats.CHANNEL_ADD_OP)
                    ? observeCalls(
                            OpStatsLogger.class,
                            super.getOpStatsLogger(name),
                            Set.of("registerSuccessfulEvent", "registerFailedEvent"),
                            arguments ->
                                    recordAppendEnd(bookie, ((TimeUnit) arguments[1]).toNanos((Long) arguments[0])))
                    : super.getOpStatsLogger(name);
        }
    }

    @SuppressWarnings("NullAway") // The arguments are null for a method without parameters.
    private static <T> T observeCalls(Class<T> type, T target, Set<String> methodNames, Consumer<Object[]> observer) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (methodNames.contains(method.getName())) {
                observer.accept(arguments);
            }
            return method.invoke(target, arguments);
        });
    }
}
