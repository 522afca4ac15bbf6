package dev.tuvalu.core.data;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.DeletionRecord;
import java.util.List;
import java.util.stream.IntStream;

/** Combines the shards' records of deletions for a {@link DeletionFilter}, which compares them with the times of events. */
public final class ShardDeletionRecords {
    private ShardDeletionRecords() {}

    /** The truncated timestamp of the result is a Unix time. A restore, which needs the order of the deletions, must not use it. */
    public static DeletionSet mergeRecords(List<DeletionRecord> records, long nowUnixMillis) {
        return DeletionSet.fromRecords(Lists.transform(records, record -> correctTruncation(record, nowUnixMillis)));
    }

    /**
     * One deletion at a future clock raises the timestamps of all later ones, and so that of a truncation. The calls of the retained
     * deletions then bound those of the dropped ones. Their median is robust to wrong clocks, and to a partition's backlog.
     */
    private static DeletionRecord correctTruncation(DeletionRecord record, long nowUnixMillis) {
        long truncatedTimestamp = record.getTruncatedTimestamp();
        if (truncatedTimestamp <= nowUnixMillis || record.getTimestampLeadsCount() == 0) {
            return record;
        }
        long[] callTimes = IntStream.range(0, record.getDigestsCount())
                .filter(index -> record.getTimestamps(index) > truncatedTimestamp)
                .mapToLong(index -> record.getTimestamps(index) - record.getTimestampLeads(index))
                .sorted()
                .toArray();
        return callTimes.length == 0
                ? record
                : record.toBuilder()
                        .setTruncatedTimestamp(Math.min(truncatedTimestamp, callTimes[callTimes.length / 2]))
                        .build();
    }
}
