package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import com.google.common.reflect.Reflection;
import java.util.Collection;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.bookkeeper.client.BookKeeperClientStats;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.stats.Counter;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.stats.OpStatsLogger;
import org.apache.bookkeeper.stats.StatsLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the bookies' response times for this client, in rounds. Only appends wait for a disk, so bookies without appends
 * are the baseline only if there is no other. Thread-safe.
 */
final class BookieLatencies {
    private static final Logger LOGGER = LoggerFactory.getLogger(BookieLatencies.class);
    private static final double MIN_EXCESS_NANOS = 20e6;
    private static final int MIN_DELAY_RATIO = 3;

    // A score rises by one in each round in which the bookie is an outlier, and otherwise falls by one.
    private static final int LATE_SCORE = 6;

    /** Above the few seconds for which a checkpoint or a flush delays a healthy bookie. */
    private static final int SLOW_SCORE = 40;

    private static final int MAX_SCORE = 100;

    /** The response times of this round. They are empty for a bookie that has received appends and completed none. */
    private final Map<BookieId, LongSummaryStatistics> appends = new HashMap<>();

    private final Map<BookieId, Double> delayNanos = new HashMap<>();
    private final Map<BookieId, Long> acknowledgedAtNanos = new HashMap<>();
    private final Multiset<BookieId> scores = HashMultiset.create();
    private boolean previousRoundHasAppends;

    synchronized void recordDelay(BookieId bookie, double nanos) {
        delayNanos.merge(bookie, nanos, Math::max);
    }

    synchronized void completeRound(Set<BookieId> registered) {
        appends.forEach((bookie, times) ->
                recordDelay(bookie, times.getCount() == 0 ? Double.POSITIVE_INFINITY : times.getAverage()));
        scores.retainAll(registered);
        acknowledgedAtNanos.keySet().retainAll(registered);
        for (BookieId bookie : registered) {
            int score = scores.count(bookie);
            int nextScore =
                    !isOutlier(bookie) ? Math.max(0, score - 1) : score + 1 < SLOW_SCORE ? score + 1 : MAX_SCORE;
            scores.setCount(bookie, nextScore);
            if (score < SLOW_SCORE && nextScore >= SLOW_SCORE) {
                LOGGER.info("Storage node {} is slow, and ledgers leave it", bookie);
            }
        }
        previousRoundHasAppends = !appends.isEmpty();
        appends.clear();
        delayNanos.clear();
    }

    /** Returns whether no bookie is or was lately an outlier, and no appends span two rounds, which those of heartbeats do not. */
    synchronized boolean isIdle() {
        return scores.isEmpty()
                && delayNanos.keySet().stream().noneMatch(this::isOutlier)
                && (appends.isEmpty() || !previousRoundHasAppends);
    }

    /**
     * Returns for how long the bookie has responded to neither a pending probe nor an append. A probe queues behind the
     * appends on its connection, so its age alone would blame the bookie for this client's backlog.
     */
    synchronized long getStallNanos(BookieId bookie, long probeStartNanos, long nowNanos) {
        return Math.min(
                nowNanos - probeStartNanos, nowNanos - acknowledgedAtNanos.getOrDefault(bookie, probeStartNanos));
    }

    /** Returns whether new ledgers and reads should avoid the bookie, which costs nothing. */
    synchronized boolean isLate(BookieId bookie) {
        return scores.count(bookie) >= LATE_SCORE;
    }

    /** The acknowledgement quorum hides as many late members of an {@code ensemble} as it does not wait for. */
    synchronized boolean shouldRollOver(Collection<BookieId> ensemble, int ackQuorum) {
        return ensemble.stream().anyMatch(bookie -> scores.count(bookie) >= SLOW_SCORE)
                || ensemble.stream().filter(this::isLate).count() > ensemble.size() - ackQuorum;
    }

    private boolean isOutlier(BookieId bookie) {
        Map<BookieId, Double> others = Maps.filterKeys(delayNanos, other -> !other.equals(bookie));
        Map<BookieId, Double> writing = Maps.filterKeys(others, appends::containsKey);
        if (others.isEmpty()) {
            return false;
        }
        double medianNanos = Quantiles.median().compute((writing.isEmpty() ? others : writing).values());
        return delayNanos.getOrDefault(bookie, 0.0)
                > Math.max(MIN_DELAY_RATIO * medianNanos, medianNanos + MIN_EXCESS_NANOS);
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

    private synchronized void recordAppend(BookieId bookie, long... responseNanos) {
        LongSummaryStatistics times = appends.computeIfAbsent(bookie, _ -> new LongSummaryStatistics());
        for (long nanos : responseNanos) {
            times.accept(nanos);
        }
    }

    private synchronized void recordAcknowledgement(BookieId bookie) {
        acknowledgedAtNanos.put(bookie, System.nanoTime());
    }

    private final class BookieStats extends NullStatsLogger {
        private final BookieId bookie;

        BookieStats(BookieId bookie) {
            this.bookie = bookie;
        }

        @Override
        public Counter getCounter(String name) {
            return name.equals(BookKeeperClientStats.ADD_OP_OUTSTANDING)
                    ? observeCalls(Counter.class, super.getCounter(name), "inc", _ -> recordAppend(bookie))
                    : super.getCounter(name);
        }

        @Override
        public OpStatsLogger getOpStatsLogger(String name) {
            if (!name.equals(BookKeeperClientStats.CHANNEL_ADD_OP)) {
                return super.getOpStatsLogger(name);
            }
            OpStatsLogger timed = observeCalls(
                    OpStatsLogger.class,
                    super.getOpStatsLogger(name),
                    "register",
                    arguments -> recordAppend(bookie, ((TimeUnit) arguments[1]).toNanos((Long) arguments[0])));
            return observeCalls(OpStatsLogger.class, timed, "registerSuccessful", _ -> recordAcknowledgement(bookie));
        }
    }

    @SuppressWarnings("NullAway") // The arguments are null for a method without parameters.
    private static <T> T observeCalls(Class<T> type, T target, String methodPrefix, Consumer<Object[]> observer) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (method.getName().startsWith(methodPrefix)) {
                observer.accept(arguments);
            }
            return method.invoke(target, arguments);
        });
    }
}
