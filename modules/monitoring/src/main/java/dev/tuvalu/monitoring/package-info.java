/**
 * Decides the health of the cluster, and summarizes it for the status page, whose files are this module's resources. A
 * node collects samples from the others only while someone requests its overview. The work runs on a model loop, so that it delays neither heartbeats
 * nor steps.
 */
package dev.tuvalu.monitoring;
