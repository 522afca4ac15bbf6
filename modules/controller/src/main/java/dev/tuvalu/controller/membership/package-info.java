/**
 * Heartbeats, the set of live nodes and the settings that they must share. Its state is confined to the node's control
 * loop unless a class says otherwise.
 */
package dev.tuvalu.controller.membership;
