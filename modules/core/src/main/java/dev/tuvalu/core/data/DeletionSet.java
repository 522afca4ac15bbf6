package dev.tuvalu.core.data;

import com.google.common.hash.Hashing;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An immutable {@link DeletionRecord}. A union is idempotent and commutative, so a copy of a shard may receive the
 * deletions of steps and of checkpoints in any order, and repeatedly.
 */
public final class DeletionSet {
    public static final DeletionSet EMPTY = new DeletionSet(new long[0], new long[0], new long[0], 0, 0);

    private static final int MAX_CLUSTER_SIZE = 1 << 21;

    /** Keeps a shard's record, which travels in one message, at about a megabyte. */
    private static final int MAX_SHARD_SIZE = 1 << 16;

    /** A set exceeds its capacity by this fraction before a truncation, which sorts it. */
    private static final int TRUNCATION_SLACK_DIVISOR = 8;

    private final long[] digests;
    private final long[] timestamps;
    /** The Unix times of the calls. A timestamp also orders a shard's deletions, so it is later during a burst. */
    private final long[] callTimes;

    private final long latestTimestamp;
    private final long truncatedTimestamp;

    private DeletionSet(
            long[] digests, long[] timestamps, long[] callTimes, long latestTimestamp, long truncatedTimestamp) {
        this.digests = digests;
        this.timestamps = timestamps;
        this.callTimes = callTimes;
        this.latestTimestamp = latestTimestamp;
        this.truncatedTimestamp = truncatedTimestamp;
    }

    /** Returns the number of deletions that one shard retains. */
    public static int computeShardCapacity(int shardCount) {
        return Math.min(MAX_SHARD_SIZE, MAX_CLUSTER_SIZE / shardCount);
    }

    public static DeletionSet fromKeys(Schema schema, RowKeys keys, long timestamp) {
        return fromKeys(schema, keys, timestamp, timestamp);
    }

    /** Requires that {@code callTime} is positive, and at most {@code timestamp}. */
    public static DeletionSet fromKeys(Schema schema, RowKeys keys, long timestamp, long callTime) {
        long[] digests = IntStream.range(0, keys.getIdsCount())
                .mapToLong(index -> computeDigest(schema, keys, index))
                .sorted()
                .distinct()
                .toArray();
        var timestamps = new long[digests.length];
        Arrays.fill(timestamps, timestamp);
        var callTimes = new long[digests.length];
        Arrays.fill(callTimes, callTime);
        return new DeletionSet(digests, timestamps, callTimes, timestamp, 0);
    }

    /** Requires a valid record. */
    public static DeletionSet fromRecord(DeletionRecord record) {
        var digests = new long[record.getDigestsCount()];
        var timestamps = new long[digests.length];
        Arrays.setAll(digests, record::getDigests);
        Arrays.setAll(timestamps, record::getTimestamps);
        long[] callTimes = record.getTimestampLeadsCount() == 0
                ? timestamps
                : IntStream.range(0, digests.length)
                        .mapToLong(index -> timestamps[index] - record.getTimestampLeads(index))
                        .toArray();
        return new DeletionSet(
                digests, timestamps, callTimes, record.getLatestTimestamp(), record.getTruncatedTimestamp());
    }

    /** Returns the union of {@code records}. */
    public static DeletionSet fromRecords(List<DeletionRecord> records) {
        if (records.size() <= 1) {
            return records.isEmpty() ? EMPTY : fromRecord(records.getFirst());
        }
        int middleIndex = records.size() / 2;
        return fromRecords(records.subList(0, middleIndex))
                .mergeWith(fromRecords(records.subList(middleIndex, records.size())));
    }

    public DeletionRecord toRecord() {
        return splitIntoRecords(1).getFirst();
    }

    /** Returns {@code partCount} records of about equal size, whose union is this set. */
    public List<DeletionRecord> splitIntoRecords(int partCount) {
        List<DeletionRecord.Builder> parts = Stream.generate(() -> DeletionRecord.newBuilder()
                        .setLatestTimestamp(latestTimestamp)
                        .setTruncatedTimestamp(truncatedTimestamp))
                .limit(partCount)
                .toList();
        boolean hasLeads = !Arrays.equals(timestamps, callTimes);
        for (int index = 0; index < digests.length; index++) {
            DeletionRecord.Builder part =
                    parts.get(index % partCount).addDigests(digests[index]).addTimestamps(timestamps[index]);
            if (hasLeads) {
                part.addTimestampLeads(timestamps[index] - callTimes[index]);
            }
        }
        return parts.stream().map(DeletionRecord.Builder::build).toList();
    }

    public int getSize() {
        return digests.length;
    }

    public long getLatestTimestamp() {
        return latestTimestamp;
    }

    public long getTruncatedTimestamp() {
        return truncatedTimestamp;
    }

    public DeletionSet mergeWith(DeletionSet other) {
        if (getSize() == 0 || other.getSize() == 0) {
            DeletionSet entries = getSize() == 0 ? other : this;
            return new DeletionSet(
                    entries.digests,
                    entries.timestamps,
                    entries.callTimes,
                    Math.max(latestTimestamp, other.latestTimestamp),
                    Math.max(truncatedTimestamp, other.truncatedTimestamp));
        }
        var mergedDigests = new long[getSize() + other.getSize() - countCommonDigests(other)];
        var mergedTimestamps = new long[mergedDigests.length];
        var mergedCallTimes = new long[mergedDigests.length];
        int size = 0;
        for (int index = 0, otherIndex = 0; index < getSize() || otherIndex < other.getSize(); size++) {
            long digest = Math.min(
                    index < getSize() ? digests[index] : Long.MAX_VALUE,
                    otherIndex < other.getSize() ? other.digests[otherIndex] : Long.MAX_VALUE);
            mergedDigests[size] = digest;
            if (index < getSize() && digests[index] == digest) {
                mergedCallTimes[size] = callTimes[index];
                mergedTimestamps[size] = timestamps[index++];
            }
            if (otherIndex < other.getSize() && other.digests[otherIndex] == digest) {
                mergedCallTimes[size] = Math.max(mergedCallTimes[size], other.callTimes[otherIndex]);
                mergedTimestamps[size] = Math.max(mergedTimestamps[size], other.timestamps[otherIndex++]);
            }
        }
        return new DeletionSet(
                mergedDigests,
                mergedTimestamps,
                mergedCallTimes,
                Math.max(latestTimestamp, other.latestTimestamp),
                Math.max(truncatedTimestamp, other.truncatedTimestamp));
    }

    /** Returns this set or, once it is well above {@code capacity}, one without the timestamps of the excess deletions. */
    public DeletionSet truncateTo(int capacity) {
        if (getSize() <= capacity + capacity / TRUNCATION_SLACK_DIVISOR) {
            return this;
        }
        long threshold = Arrays.stream(timestamps).sorted().toArray()[getSize() - capacity - 1];
        DeletionSet retained = selectAfter(threshold);
        return new DeletionSet(
                retained.digests,
                retained.timestamps,
                retained.callTimes,
                latestTimestamp,
                Math.max(truncatedTimestamp, threshold));
    }

    public DeletionSet selectAfter(long timestamp) {
        return selectEntries(index -> timestamps[index] > timestamp);
    }

    /** Returns the deletions for which {@code other} has no equal or later one of the same key. */
    public DeletionSet selectMissingFrom(DeletionSet other) {
        return selectEntries(index -> timestamps[index] > other.findTimestamp(digests[index]));
    }

    /** Returns {@code operation} without the written rows whose keys are in this set. */
    public RowOperation removeDeletedRows(Schema schema, RowOperation operation) {
        if (digests.length == 0 || !operation.hasWrittenRows()) {
            return operation;
        }
        RowValues rows = operation.getWrittenRows();
        var retained = new RowValuesBuilder(schema.getTableDimension() + 1);
        for (int index = 0; index < rows.getKeys().getIdsCount(); index++) {
            if (findTimestamp(computeDigest(schema, rows.getKeys(), index)) == 0) {
                retained.copyRow(rows, index, rows.getKeys().getFeatures().byteAt(index));
            }
        }
        return operation.toBuilder().setWrittenRows(retained.takeRows()).build();
    }

    /** Returns the time of the latest call that deleted {@code id} from the feature {@code tableName}, or 0. */
    public long findTimestamp(String tableName, long id) {
        int index = Arrays.binarySearch(digests, computeDigest(tableName, id));
        return index < 0 ? 0 : callTimes[index];
    }

    /** Returns 0 if the set lacks {@code digest}. */
    private long findTimestamp(long digest) {
        int index = Arrays.binarySearch(digests, digest);
        return index < 0 ? 0 : timestamps[index];
    }

    private int countCommonDigests(DeletionSet other) {
        int count = 0;
        for (int index = 0, otherIndex = 0; index < getSize() && otherIndex < other.getSize(); ) {
            int order = Long.compare(digests[index], other.digests[otherIndex]);
            count += order == 0 ? 1 : 0;
            index += order <= 0 ? 1 : 0;
            otherIndex += order >= 0 ? 1 : 0;
        }
        return count;
    }

    private DeletionSet selectEntries(IntPredicate isSelected) {
        int[] indexes = IntStream.range(0, digests.length).filter(isSelected).toArray();
        if (indexes.length == digests.length) {
            return this;
        }
        return new DeletionSet(
                Arrays.stream(indexes).mapToLong(index -> digests[index]).toArray(),
                Arrays.stream(indexes).mapToLong(index -> timestamps[index]).toArray(),
                Arrays.stream(indexes).mapToLong(index -> callTimes[index]).toArray(),
                latestTimestamp,
                truncatedTimestamp);
    }

    private static long computeDigest(Schema schema, RowKeys keys, int index) {
        return computeDigest(schema.getFeature(keys.getFeatures().byteAt(index)).name(), keys.getIds(index));
    }

    /** {@link KeyBatch#hashKey} is invertible, and depends on the order of the features. Stored data depends on this function. */
    private static long computeDigest(String tableName, long id) {
        return Hashing.sha256()
                .newHasher()
                .putLong(id)
                .putString(tableName, StandardCharsets.UTF_8)
                .hash()
                .asLong();
    }
}
