/** Records what the simulated storage has committed, as the reference for the invariants. Not thread-safe. */
package dev.tuvalu.simulation.history;
