/**
 * Copies of shards, as owners, standbys and replicas all keep them: following steps, loading snapshots and reading
 * rows. A copy is written on one event loop and read from any thread.
 */
package dev.tuvalu.shard;
