/**
 * The leader, the standby and the recovery of one partition's log. A partition's state is confined to one data loop.
 */
package dev.tuvalu.ingest.partition;
