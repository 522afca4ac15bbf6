/** The public calls that the data commands make, behind an interface that tests implement in memory. Thread-safe. */
package dev.tuvalu.loadgen.connection;
