/**
 * {@code tuvalu rollback}, which runs outside the cluster. Its methods block, and process the shards or the partitions on
 * several threads.
 */
package dev.tuvalu.snapshot.rollback;
