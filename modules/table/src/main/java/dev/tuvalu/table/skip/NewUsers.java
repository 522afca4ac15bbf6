package dev.tuvalu.table.skip;

/**
 * The users whose rows one step creates. Any records that they still have belong to an expired or evicted row.
 *
 * @param keyHashes distinct
 * @param clockMillis the step's shard clock
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record NewUsers(long[] keyHashes, long clockMillis) {
    public static final NewUsers NONE = new NewUsers(new long[0], 0);
}
