/**
 * The fingerprints that identify retried batches, and their checkpoints. A partition's fingerprints are confined to its
 * data loop.
 */
package dev.tuvalu.ingest.deduplication;
