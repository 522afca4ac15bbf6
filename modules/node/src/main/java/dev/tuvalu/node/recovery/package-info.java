/**
 * The work of {@code tuvalu recover}: finds what the logs and checkpoints have lost, and replaces them by consistent
 * ones. It runs in the command's process, on one blocking thread.
 */
package dev.tuvalu.node.recovery;
