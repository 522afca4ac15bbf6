/**
 * Reads CSV, TSV and JSON Lines event files in bounded memory, replays them exactly once, and writes embedding files.
 * Each reader and writer belongs to one thread. A malformed file is reported as an {@link java.io.IOException} that
 * names the line and the column.
 */
package dev.tuvalu.dataset;
