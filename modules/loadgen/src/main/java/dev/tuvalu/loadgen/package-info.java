/** Runs one load generator through the phases of a benchmark, on the calling thread. */
package dev.tuvalu.loadgen;
