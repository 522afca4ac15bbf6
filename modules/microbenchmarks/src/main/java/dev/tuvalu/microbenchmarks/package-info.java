/** Per-core benchmarks of single components. Each runs on one thread unless its comment says otherwise. */
package dev.tuvalu.microbenchmarks;
