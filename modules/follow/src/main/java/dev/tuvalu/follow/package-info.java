/**
 * Trains a target cluster on the event logs of a source cluster, and promotes it. The progress is stored only in the target, as one source
 * offset per partition of the source. The package has no threads, clock or I/O of its own, so the simulation runs it.
 */
package dev.tuvalu.follow;
