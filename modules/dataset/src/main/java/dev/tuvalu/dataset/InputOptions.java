package dev.tuvalu.dataset;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The user's description of the input.
 *
 * @param columnNames the input's column for a feature, an objective, {@code action}, {@code weight} or {@code
 *     timestamp_ms}; an empty name for one of the last two ignores it
 * @param header the columns of delimited files that have no header; empty if they have one
 * @param quoting whether a double quote in a delimited file can enclose a value
 * @param skipInvalid whether an invalid row is counted instead of refused
 * @param timestampUnit the unit of numeric timestamps, or null to derive it from their magnitude
 */
public record InputOptions(
        Map<String, String> columnNames,
        List<String> header,
        boolean quoting,
        boolean skipInvalid,
        @Nullable TimestampUnit timestampUnit) {
    public static final InputOptions DEFAULTS = new InputOptions(Map.of(), List.of(), true, false, null);
}
