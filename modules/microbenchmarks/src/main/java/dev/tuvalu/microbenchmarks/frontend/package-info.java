/** Measures the public server alone, with fake services. Each class is the main class of one process. */
package dev.tuvalu.microbenchmarks.frontend;
