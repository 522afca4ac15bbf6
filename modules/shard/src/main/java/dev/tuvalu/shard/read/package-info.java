/** Reads rows from local and remote copies, at one version per shard and with a proof of their freshness. */
package dev.tuvalu.shard.read;
