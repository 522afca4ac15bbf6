/** Probes peers and decides which live nodes are too slow to keep their work. Confined to the node's control loop. */
package dev.tuvalu.controller.detector;
