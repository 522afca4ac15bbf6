package dev.tuvalu.simulation.history;

import java.util.List;

/** A row's fixed-point weights and event count. An absent row has no weights. */
public record RowValue(List<Short> weights, long eventCount) {
    public static final RowValue ABSENT = new RowValue(List.of(), 0);

    public boolean isPresent() {
        return !weights.isEmpty();
    }

    /** Returns a weight as every reader must see it: 0 for an absent row. */
    public short getWeight(int index) {
        return isPresent() ? weights.get(index) : 0;
    }
}
