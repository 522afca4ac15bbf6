/** Generates requests on pacing threads, and records their outcomes on the client's network threads. */
package dev.tuvalu.loadgen.load;
