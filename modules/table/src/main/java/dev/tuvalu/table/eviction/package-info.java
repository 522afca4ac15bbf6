/**
 * Selects the rows that a step evicts, expires or moves to disk, and loads dormant rows for a step. Selection runs on
 * the table's writer thread.
 */
package dev.tuvalu.table.eviction;
