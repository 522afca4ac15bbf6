/** Derives the tables' row capacity from the nodes' memory. Confined to the node's control loop. */
package dev.tuvalu.controller.capacity;
