/**
 * Replicas: they follow committed steps, prove their freshness and score candidates. Placement and proofs are handled
 * on the control loop, steps on the shard loops, and requests on the caller's thread or a model loop.
 */
package dev.tuvalu.serving;
