/** Accepts each range of events once, and commits a shard's steps. Each shard is confined to its copy's loop. */
package dev.tuvalu.trainer.owner;
