package dev.tuvalu.client;

import org.jspecify.annotations.Nullable;

/** A period with one value of the cluster's retry horizon, linked to the next. Thread-safe with a single writer. */
final class HorizonPeriod {
    /** Zero if the cluster does not publish it. */
    private final long horizonMillis;

    private volatile @Nullable HorizonPeriod next;

    HorizonPeriod(long horizonMillis) {
        this.horizonMillis = horizonMillis;
    }

    /** Returns the period that is current afterwards. */
    HorizonPeriod recordHorizon(long currentMillis) {
        if (currentMillis == horizonMillis) {
            return this;
        }
        var current = new HorizonPeriod(currentMillis);
        next = current;
        return current;
    }

    /** Returns the shortest horizon from this period on, or 0 if none is known. A longer one brings no fingerprint back. */
    long findShortestMillis() {
        long shortestMillis = 0;
        for (HorizonPeriod period = this; period != null; period = period.next) {
            if (period.horizonMillis != 0 && (shortestMillis == 0 || period.horizonMillis < shortestMillis)) {
                shortestMillis = period.horizonMillis;
            }
        }
        return shortestMillis;
    }
}
