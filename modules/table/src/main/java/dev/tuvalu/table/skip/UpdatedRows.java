package dev.tuvalu.table.skip;

import java.util.function.IntToLongFunction;

/**
 * The rows that have a quantized update in one step, in the order of its row column. A swipe trains its user's row, so the step's swipes
 * name most users by an index into this list. Valid until the table or its encoder changes.
 *
 * @param hashesByIndex returns the hash of a row's key. For a segment that the step skips, it returns any hash of that segment.
 */
public record UpdatedRows(int count, IntToLongFunction hashesByIndex) {
    public static final UpdatedRows NONE = new UpdatedRows(0, _ -> 0);
}
