package dev.tuvalu.simulation.history;

import java.util.List;

/**
 * A step of a delta log, and its effect on the reference copy.
 *
 * @param coveredEventCount the number of events between the previous step's watermarks and this step's
 * @param changes the rows that those events name, and the rows that the step removed
 */
public record CommittedStep(int shard, long version, long coveredEventCount, List<RowChange> changes) {
    /** One row before and after a step; {@code coveredEventCount} of the step's events name it. */
    public record RowChange(RowKey key, RowValue before, RowValue after, int coveredEventCount) {}
}
