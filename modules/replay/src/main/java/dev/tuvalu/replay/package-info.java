/**
 * Sends the events of files exactly once, and stores the progress from which an interrupted replay resumes. The caller
 * makes the calls to the cluster.
 */
package dev.tuvalu.replay;
