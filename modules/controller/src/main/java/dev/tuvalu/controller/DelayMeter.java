package dev.tuvalu.controller;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the delay that a node adds to the work that passes through it, as the sum of three parts. None grows with a
 * queue, so a node that is merely busy does not look slow.
 *
 * <ul>
 *   <li>CPU: the longest time for which a timer was late while its loop's thread was not running. A busy
 *       loop counts at most the delay of a fixed amount of work at its share of a core, whatever its queue.
 *   <li>Network: the latest round trip to the nearest other controller.
 *   <li>Loss: the rate or the ratio of retransmitted packets, each of which stalls a connection.
 * </ul>
 *
 * <p>Confined to the control loop, apart from the timers.
 */
final class DelayMeter {
    /** A loss stalls a connection for at least a tick, so at 13 losses per second a typical batch waits about 20 ms. */
    private static final long NANOS_PER_LOSS_PER_SECOND = 1_500_000;

    /** With little traffic, a loss takes a retransmission timeout of 200 ms, and a batch depends on several packets. */
    private static final long NANOS_PER_LOSS_RATIO = TimeUnit.SECONDS.toNanos(1);

    /** One interval has too few losses for a stable rate. A longer average would make a single burst look lasting. */
    private static final int INTERVALS_PER_LOSS_RATE = 3;

    /** About the CPU time of one tick on a busy loop. */
    private static final long REFERENCE_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private record PacketCounts(long sentCount, long lostCount) {}

    private final NodeContext context;
    private final Duration interval;
    private final AtomicLong maxCpuDelayNanos = new AtomicLong();
    private final Map<String, Long> roundTripNanos = new HashMap<>();
    private final Queue<PacketCounts> packetCounts = new ArrayDeque<>();
    private volatile long delayNanos;

    /** Creates a meter that is read once per {@code interval}. */
    DelayMeter(NodeContext context, Duration interval) {
        this.context = context;
        this.interval = interval;
    }

    void start() {
        packetCounts.addAll(Collections.nCopies(INTERVALS_PER_LOSS_RATE, readPacketCounts()));
        context.dataLoops().forEach(loop -> loop.execute(() -> scheduleProbe(loop)));
        Gauge.builder("tuvalu.node.delay", () -> delayNanos / 1e9)
                .description(
                        "Delay that this node's CPU and network add to its work, by which the controller finds slow nodes")
                .baseUnit("seconds")
                .register(context.metrics());
    }

    void recordRoundTrip(String controller, long nanos) {
        roundTripNanos.put(controller, nanos);
    }

    /** Returns the delay since the previous call. */
    long measureDelayNanos() {
        long networkNanos =
                roundTripNanos.values().stream().min(Comparator.naturalOrder()).orElse(0L);
        roundTripNanos.clear();
        delayNanos = maxCpuDelayNanos.getAndSet(0) + networkNanos + measureLossNanos();
        return delayNanos;
    }

    private long measureLossNanos() {
        PacketCounts current = readPacketCounts();
        packetCounts.add(current);
        PacketCounts oldest = packetCounts.remove();
        long lostCount = Math.max(0, current.lostCount() - oldest.lostCount());
        return Math.max(
                lostCount * NANOS_PER_LOSS_PER_SECOND * 1000 / (INTERVALS_PER_LOSS_RATE * interval.toMillis()),
                lostCount * NANOS_PER_LOSS_RATIO / Math.max(1, current.sentCount() - oldest.sentCount()));
    }

    private PacketCounts readPacketCounts() {
        return new PacketCounts(
                context.transport().countSentPackets(), context.transport().countRetransmissions());
    }

    /** The intervals are random, so that they cannot follow the period of a CPU quota. */
    private void scheduleProbe(EventLoop loop) {
        long startNanos = loop.getNanos();
        long dueNanos = startNanos + loop.getRandom().nextLong(interval.toNanos());
        long startCpuNanos = loop.getCpuNanos();
        loop.scheduleAt(dueNanos, () -> {
            long cpuNanos = Math.max(1, loop.getCpuNanos() - startCpuNanos);
            double waitPerCpuTime = (double) (loop.getNanos() - startNanos - cpuNanos) / (double) cpuNanos;
            maxCpuDelayNanos.accumulateAndGet(
                    Math.min(loop.getNanos() - dueNanos - cpuNanos, (long) (waitPerCpuTime * REFERENCE_WORK_NANOS)),
                    Math::max);
            scheduleProbe(loop);
        });
    }
}
