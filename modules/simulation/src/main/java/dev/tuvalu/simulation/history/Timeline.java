package dev.tuvalu.simulation.history;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The maximum of a series of values as it was at any earlier time. Values are recorded in order of time. */
public final class Timeline {
    private final NavigableMap<Long, Long> maximaByNanos = new TreeMap<>();

    public void recordValue(long nanos, long value) {
        if (value > getMaxBefore(Long.MAX_VALUE)) {
            maximaByNanos.put(nanos, value);
        }
    }

    /** Returns the highest value that was recorded before {@code nanos}, or 0 when there is none. */
    public long getMaxBefore(long nanos) {
        Map.Entry<Long, Long> entry = maximaByNanos.lowerEntry(nanos);
        return entry == null ? 0 : entry.getValue();
    }
}
