package dev.tuvalu.core.data;

import dev.tuvalu.api.Limits;
import dev.tuvalu.core.storage.LedgerStore;

/**
 * The limits of the public interface for one schema. Each is the count of {@link Limits}, or less where the rows of
 * that many elements would exceed a size in bytes.
 *
 * @param maxIds the actual IDs of a batch, of all batches of one event log entry, and of a scoring request
 * @param maxEvents applies to one batch, and to all batches of one event log entry together
 * @param guaranteedEvents the events that are within {@code maxIds} even if every list is full
 * @param guaranteedCandidates the same for candidates
 */
public record RequestLimits(
        int maxIds, int maxEvents, int maxCandidates, int guaranteedEvents, int guaranteedCandidates, int maxRowIds) {
    /**
     * The most bytes that one event log entry adds to the row and optimizer columns of steps, even if all of its IDs
     * are distinct. It bounds the work that one request causes. Entries of format version 1 may exceed it.
     */
    public static final int MAX_ENTRY_STEP_BYTES = LedgerStore.MAX_ENTRY_BYTES / 3;

    /** A bias, a key or a position with the padding of quantized weights, optimizer state and an event count. */
    private static final int STEP_ROW_OVERHEAD_BYTES = 24;

    /** The longest decimal form of a weight, such as -1.2207031E-4, and a comma. */
    private static final int JSON_WEIGHT_BYTES = 14;

    /** An objective's bias, and the prefix and punctuation of its name. */
    private static final int JSON_OBJECTIVE_BYTES = JSON_WEIGHT_BYTES + 8;

    /** A control character is escaped as six bytes. */
    private static final int JSON_STRING_ID_BYTES = 6 * Limits.MAX_STRING_ID_BYTES;

    private static final int JSON_ROW_OVERHEAD_BYTES = 128;

    public static RequestLimits fromSchema(Schema schema) {
        int maxIds = MAX_ENTRY_STEP_BYTES / computeMaxStepRowBytes(schema);
        int maxValues = maxIds / schema.getScalarIdsPerEvent();
        return new RequestLimits(
                maxIds,
                Math.min(Limits.MAX_EVENTS, maxValues),
                Math.min(Limits.MAX_CANDIDATES, maxValues),
                Math.min(Limits.MAX_EVENTS, maxIds / schema.getMaxIdsPerEvent()),
                Math.min(Limits.MAX_CANDIDATES, computeGuaranteedCandidates(schema, maxIds)),
                Math.min(Limits.MAX_ROW_IDS, Limits.MAX_REQUEST_BYTES / computeMaxJsonRowBytes(schema)));
    }

    /** Returns an upper bound of the bytes that {@code eventCount} events add to one step of one sparse shard. */
    public static long computeMaxStepBytes(Schema schema, long eventCount) {
        return eventCount * schema.getMaxIdsPerEvent() * computeMaxStepRowBytes(schema);
    }

    /** Returns an upper bound of the bytes that one changed row adds to a step. */
    public static int computeMaxStepRowBytes(Schema schema) {
        return schema.getTableDimension() * Short.BYTES + STEP_ROW_OVERHEAD_BYTES;
    }

    /** Returns an upper bound of the size of one row in a JSON response. */
    public static int computeMaxJsonRowBytes(Schema schema) {

        return schema.dimension() * JSON_WEIGHT_BYTES
                + schema.objectives().stream()
                        .mapToInt(name -> name.length() + JSON_OBJECTIVE_BYTES)
                        .sum()
                + (schema.hasStringIds() ? JSON_STRING_ID_BYTES : 0)
                + JSON_ROW_OVERHEAD_BYTES;
    }

    /** A request reads no more rows than a batch does. A request-side list is read once for all candidates. */
    private static int computeGuaranteedCandidates(Schema schema, int maxIds) {
        int sharedIdCount = schema.features().stream()
                .filter(feature -> feature.side() == Schema.Side.REQUEST)
                .mapToInt(feature -> feature.getMaxIdCount() - 1)
                .sum();
        return (maxIds - sharedIdCount) / (schema.getMaxIdsPerEvent() - sharedIdCount);
    }
}
