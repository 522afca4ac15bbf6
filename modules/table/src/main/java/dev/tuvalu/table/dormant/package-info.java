/**
 * The rows of a table that are on its node's disk instead of in memory.
 *
 * <p>A segment's dormant rows are two levels, each an immutable <em>generation</em> less the keys that were removed since. Steps decide
 * when a generation begins, so all copies have the same ones, and a file that names a generation is valid on any of them.
 * A table's writer thread changes its {@link dev.tuvalu.table.dormant.DormantTier}, any thread looks keys up, and only the
 * threads of the {@link dev.tuvalu.table.dormant.DormantDisk} wait for a file. See journal/dormant-rows.md.
 */
package dev.tuvalu.table.dormant;
