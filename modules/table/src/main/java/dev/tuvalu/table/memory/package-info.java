/**
 * The off-heap rows of a table, their index and their allocator. Only the table's writer thread changes them; readers
 * take no locks.
 */
package dev.tuvalu.table.memory;
