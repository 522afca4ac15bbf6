/**
 * Sends the events of files exactly once. The progress is stored only in the cluster, as the offsets of sources. The
 * caller's thread reads the events, and one further thread per source sends them.
 */
package dev.tuvalu.replay;
