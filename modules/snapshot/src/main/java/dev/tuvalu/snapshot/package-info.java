/** Writes, verifies and converts snapshots of a whole model. The caller makes the calls to the cluster. */
package dev.tuvalu.snapshot;
