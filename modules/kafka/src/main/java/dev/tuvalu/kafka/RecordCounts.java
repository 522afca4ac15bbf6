package dev.tuvalu.kafka;

/**
 * The work of one process. A record that two processes have read may count in both, if it is invalid or its batch was resent.
 *
 * @param eventCount the events that the cluster has acknowledged
 * @param invalidCount the records that were written to the dead-letter topic
 * @param droppedCount the records that name an ID that was deleted after them
 * @param foreignCount the dead letters of other clusters
 */
public record RecordCounts(long eventCount, long invalidCount, long droppedCount, long foreignCount) {}
