/** Assigns partitions and shards to nodes, and encodes the plan. The planners are pure functions. */
package dev.tuvalu.controller.placement;
