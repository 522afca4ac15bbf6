/** The real directory and threads behind a node's dormant rows. Thread-safe. */
package dev.tuvalu.node.disk;
