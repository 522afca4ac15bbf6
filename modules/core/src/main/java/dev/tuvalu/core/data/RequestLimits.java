package dev.tuvalu.core.data;

import dev.tuvalu.api.Limits;
import dev.tuvalu.core.storage.LedgerStore;

/**
 * The limits of the public interface for one schema. Each is the count of {@link Limits}, or less where the rows of
 * that many elements would exceed a size in bytes. Appending features and objectives lowers only the guaranteed counts, which assume
 * that a request has the appended features.
 *
 * @param maxIds the actual IDs of a batch, of all batches of one event log entry, and of a scoring request
 * @param maxEvents applies to one batch, and to all batches of one event log entry together
 * @param guaranteedEvents the events that are within {@code maxIds} even if every list is full
 * @param guaranteedCandidates the same for candidates
 * @param maxRowIds the integer IDs, or hashes of string IDs, of a row read or a deletion
 * @param maxStringRowIds the same for string IDs, which a JSON response repeats
 */
public record RequestLimits(
        int maxIds,
        int maxEvents,
        int maxCandidates,
        int guaranteedEvents,
        int guaranteedCandidates,
        int maxRowIds,
        int maxStringRowIds) {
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
        // An appended feature is optional, and must not lower the limits of the requests that lack it.
        int maxValues = maxIds
                / Math.max(
                        1,
                        schema.withFeatures(schema.features().stream()
                                        .filter(feature -> !feature.optional())
                                        .toList())
                                .getScalarIdsPerEvent());
        return new RequestLimits(
                maxIds,
                Math.min(Limits.MAX_EVENTS, maxValues),
                Math.min(Limits.MAX_CANDIDATES, maxValues),
                Math.min(Limits.MAX_EVENTS, maxIds / schema.getMaxIdsPerEvent()),
                Math.min(Limits.MAX_CANDIDATES, computeGuaranteedCandidates(schema, maxIds)),
                computeMaxRowIds(schema, /* hasStringIds= */ false),
                computeMaxRowIds(schema, /* hasStringIds= */ true));
    }

    public int getMaxRowIds(boolean hasStringIds) {
        return hasStringIds ? maxStringRowIds : maxRowIds;
    }

    /** Returns an upper bound of the bytes that {@code eventCount} events add to one step of one sparse shard. */
    public static long computeMaxStepBytes(Schema schema, long eventCount) {
        return eventCount * schema.getMaxIdsPerEvent() * computeMaxStepRowBytes(schema);
    }

    /** Returns an upper bound of the bytes that one changed row adds to a step. */
    public static int computeMaxStepRowBytes(Schema schema) {
        return schema.getTableDimension() * Short.BYTES + STEP_ROW_OVERHEAD_BYTES;
    }

    /** Returns an upper bound of the size of one row in a JSON response. The first bias has no objective's name. */
    public static int computeMaxJsonRowBytes(Schema schema, boolean hasStringIds) {
        return schema.dimension() * JSON_WEIGHT_BYTES
                + schema.listBiasObjectives().stream()
                        .skip(1)
                        .mapToInt(name -> name.length() + JSON_OBJECTIVE_BYTES)
                        .sum()
                + (hasStringIds ? JSON_STRING_ID_BYTES : 0)
                + JSON_ROW_OVERHEAD_BYTES;
    }

    private static int computeMaxRowIds(Schema schema, boolean hasStringIds) {
        return Math.min(Limits.MAX_ROW_IDS, Limits.MAX_REQUEST_BYTES / computeMaxJsonRowBytes(schema, hasStringIds));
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
