/**
 * Runs synthetic work on a thread of its own until the JIT has compiled a role's code. It knows the public interface,
 * the table and the model, and none of the protocols between nodes.
 */
package dev.tuvalu.node.warmup;
