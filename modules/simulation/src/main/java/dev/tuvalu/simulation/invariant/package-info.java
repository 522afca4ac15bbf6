/** One class per guarantee. A violation throws, which ends the simulated run with its seed. Not thread-safe. */
package dev.tuvalu.simulation.invariant;
