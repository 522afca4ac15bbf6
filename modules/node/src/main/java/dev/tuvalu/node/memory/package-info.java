/** Measures a process's memory against that of its machine and container. Thread-safe. */
package dev.tuvalu.node.memory;
