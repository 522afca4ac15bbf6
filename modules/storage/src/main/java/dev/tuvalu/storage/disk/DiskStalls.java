package dev.tuvalu.storage.disk;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.tuvalu.api.v1.StorageStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Finds the servers whose {@link DiskCounter} has stopped, although they may respond to probes and send heartbeats. Only a poll
 * in which another counter has advanced counts, so a loss of the quorum reports no server.
 *
 * <p>A coordinator outside the quorum writes its counter through another server, but its disk receives no transaction, so it
 * counts as stalled too. So does one that completes no poll, because it reaches no server of a quorum. Thread-safe.
 */
public final class DiskStalls {
    public static final Duration POLL_INTERVAL = DiskCounter.INTERVAL.multipliedBy(2);

    /** The key of the polling coordinator's own counter. No storage node has this name. */
    public static final String OWN_NAME = "";

    private static final int MIN_SLOW_POLLS = 3;
    private static final int MIN_STALLED_POLLS = 10;

    /** Longer than the absence of a leader that has resigned. */
    private static final int MIN_POLLS_OUTSIDE_QUORUM = 5;

    private static final Duration POLL_TIMEOUT = POLL_INTERVAL.multipliedBy(MIN_STALLED_POLLS);

    private Map<String, Long> previousCounters = Map.of();
    private Map<String, Integer> stalledPollCounts = Map.of();
    private int pollCountOutsideQuorum;

    /** Runs from the first poll on. */
    private final Stopwatch sinceLatestPoll;

    public DiskStalls() {
        this(Ticker.systemTicker());
    }

    DiskStalls(Ticker ticker) {
        sinceLatestPoll = Stopwatch.createUnstarted(ticker);
    }

    /** {@code counters} are the recorded values by node name. {@code isInQuorum} describes the polling coordinator. */
    public synchronized void recordPoll(Map<String, Long> counters, boolean isInQuorum) {
        var difference = Maps.difference(previousCounters, counters);
        int increment = difference.entriesDiffering().isEmpty() ? 0 : 1;
        stalledPollCounts = Maps.toMap(
                difference.entriesInCommon().keySet(), name -> stalledPollCounts.getOrDefault(name, 0) + increment);
        pollCountOutsideQuorum = isInQuorum ? 0 : pollCountOutsideQuorum + increment;
        previousCounters = ImmutableMap.copyOf(counters);
        sinceLatestPoll.reset().start();
    }

    public synchronized boolean isOwnDiskStalled() {
        return isStalled(OWN_NAME)
                || pollCountOutsideQuorum >= MIN_POLLS_OUTSIDE_QUORUM
                || sinceLatestPoll.elapsed().compareTo(POLL_TIMEOUT) >= 0;
    }

    /** Returns {@code status} with a replication error if a writable node is stalled, because its new copies are not durable. */
    public StorageStatus addReplicationError(StorageStatus status) {
        List<String> names = status.getNodesList().stream()
                .filter(node -> node.getState().equals("writable"))
                .map(StorageStatus.Node::getName)
                .filter(this::isStalled)
                .toList();
        return names.isEmpty()
                ? status
                : status.toBuilder()
                        .setReplicationError("Storage nodes whose disks complete no write: " + String.join(", ", names))
                        .build();
    }

    /** Returns {@code status} with each writable node marked as slow whose counter has stopped for {@link #MIN_SLOW_POLLS}. */
    public synchronized StorageStatus markSlowNodes(StorageStatus status) {
        StorageStatus.Builder marked = status.toBuilder();
        marked.getNodesBuilderList().stream()
                .filter(node -> node.getState().equals("writable")
                        && stalledPollCounts.getOrDefault(node.getName(), 0) >= MIN_SLOW_POLLS)
                .forEach(node -> node.setSlow(true));
        return marked.build();
    }

    private synchronized boolean isStalled(String name) {
        return stalledPollCounts.getOrDefault(name, 0) >= MIN_STALLED_POLLS;
    }
}
