package dev.tuvalu.table.dormant;

/**
 * The offsets in a row of the table's format: the int64 ID, the int16 weights, the feature plus 1 and, on a trainer, the int32
 * optimizer state, the int64 event count and the int64 update time.
 */
public record RowShape(int featureCount, int weightCount, int replicaRowBytes, boolean hasOptimizerState) {
    private static final int OPTIMIZER_BYTES = Integer.BYTES + 2 * Long.BYTES;

    public int getRowBytes() {
        return replicaRowBytes + (hasOptimizerState ? OPTIMIZER_BYTES : 0);
    }

    public RowShape withOptimizerState(boolean newHasOptimizerState) {
        return new RowShape(featureCount, weightCount, replicaRowBytes, newHasOptimizerState);
    }

    int getFeatureOffset() {
        return Long.BYTES + weightCount * Short.BYTES;
    }
}
