/**
 * Runs a whole cluster of production nodes in the simulator, with clients and faults, and checks every commit and every
 * response. One cluster is confined to one thread; clusters share no state.
 */
package dev.tuvalu.simulation;
