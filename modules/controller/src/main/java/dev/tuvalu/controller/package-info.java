/**
 * Failure detection and placement. Every node sends heartbeats to every controller; one controller plans, commits the
 * placement to the metadata store and returns it in the responses. A wrong decision costs time but never data.
 *
 * <p>The planners are pure functions. Everything else is confined to the node's control loop.
 */
package dev.tuvalu.controller;
