/**
 * The little-endian encodings of updates and segments, and the segments' digests. An object with a buffer belongs to
 * one thread.
 */
package dev.tuvalu.table.codec;
