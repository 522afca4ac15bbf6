/**
 * Reads CSV, TSV and JSON Lines event files in bounded memory, and replays them exactly once. Each reader belongs to
 * one thread. A malformed file is reported as an {@link java.io.IOException} that names the line and the column.
 */
package dev.tuvalu.dataset;
