/** Keeps copies current: following steps, and loading and donating snapshots. Each runs on its copy's loop. */
package dev.tuvalu.shard.replication;
