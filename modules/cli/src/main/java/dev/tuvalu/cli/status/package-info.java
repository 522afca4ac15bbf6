/** Collects the state of every node concurrently, and formats it. All types are immutable. */
package dev.tuvalu.cli.status;
