package dev.tuvalu.monitoring;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/** The growth of a counter over its latest readings. Not thread-safe. */
final class RecentGrowth {
    private final Queue<Double> readings;

    /** The counter is 0 before the first reading. */
    RecentGrowth(int intervalCount) {
        readings = EvictingQueue.create(intervalCount + 1);
        readings.add(0.0);
    }

    /** Returns the growth over the last {@code intervalCount} intervals, the one that ends now included. */
    double addReading(double count) {
        readings.add(count);
        return count - readings.element();
    }
}
