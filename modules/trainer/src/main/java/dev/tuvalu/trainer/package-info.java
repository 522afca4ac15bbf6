/**
 * Exactly-once training. Workers turn events into gradients; the owner of each shard accepts every range of events once
 * and commits steps. Each worker and each shard is confined to one event loop.
 */
package dev.tuvalu.trainer;
