/**
 * Creates barriers, and validates row operations and orders them after acknowledged events. Barrier rounds are confined
 * to the control loop.
 */
package dev.tuvalu.ingest.operation;
