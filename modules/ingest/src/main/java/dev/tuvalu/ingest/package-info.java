/**
 * Acknowledges batches of events, deduplicates their retries, streams them to workers and creates barriers.
 *
 * <p>{@link dev.tuvalu.ingest.IngestNode} is thread-safe. Everything that belongs to one partition is confined to one
 * data loop, and barrier rounds to the control loop.
 */
package dev.tuvalu.ingest;
