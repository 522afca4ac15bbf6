/**
 * Clusters whose nodes are processes on this machine. All state is in the cluster's directory, and a file lock
 * serializes changes to it between processes.
 */
package dev.tuvalu.cli.local;
