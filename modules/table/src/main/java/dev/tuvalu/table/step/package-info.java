/**
 * Encodes updates and row operations as steps, and applies steps to a table. Confined to the table's writer thread.
 */
package dev.tuvalu.table.step;
