/** Runs and measures {@code tuvalu evaluate}, on the calling thread. */
package dev.tuvalu.cli.evaluate;
