/**
 * The off-heap embedding table of one shard, with its step and segment formats.
 *
 * <p>A {@link dev.tuvalu.table.ShardTable} has one writer thread, which also runs the shard's {@link
 * dev.tuvalu.table.step.StepEncoder}. Any number of threads read it without locks, each through its own {@link
 * dev.tuvalu.table.RowReader}. All formats are little-endian.
 *
 * <p>A row's <i>position</i> is {@code rowIndex * segmentCount + segment}. It is constant while the row is resident and
 * equal on every copy, because a new row always takes the lowest free row index of its segment.
 */
package dev.tuvalu.table;
