/**
 * Reads event files in time order and in bounded memory, and reads and writes embedding files.
 *
 * <p>A {@code RecordReader} per format extracts each column's text, {@code EventParser} converts that text to an event,
 * and {@code EventSorter} orders the events. Input that cannot be read is an {@link java.io.IOException} that names the
 * line and the column; input that is omitted or interpreted is a notice. Each object belongs to one thread.
 */
package dev.tuvalu.dataset;
