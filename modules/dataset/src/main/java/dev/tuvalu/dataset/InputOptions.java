package dev.tuvalu.dataset;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The user's description of the input.
 *
 * @param columnNames the input's column for a field; an empty name for {@code weight}, {@code skip} or {@code timestamp_ms} ignores it
 * @param header the columns of delimited files that have no header; empty if they have one
 * @param quoting whether a double quote in a delimited file can enclose a value
 * @param skipInvalid whether an invalid row is counted instead of refused
 */
public record InputOptions(
        Map<String, String> columnNames,
        List<String> header,
        boolean quoting,
        boolean skipInvalid,
        Values values,
        Events events) {
    public static final InputOptions DEFAULTS =
            new InputOptions(Map.of(), List.of(), true, false, Values.DEFAULTS, Events.DEFAULTS);

    /**
     * How values are written.
     *
     * @param nullTexts the texts that stand for a missing value, beside the empty one
     * @param listSeparator separates the elements of a list in text; null for spaces
     * @param verbatimIds whether a string ID may resemble a missing value, a list or a floating-point number
     */
    public record Values(Set<String> nullTexts, @Nullable Character listSeparator, boolean verbatimIds) {
        public static final Values DEFAULTS = new Values(Set.of(), null, false);
    }

    /**
     * The options that only event files have.
     *
     * @param timestampUnit the unit of numeric timestamps, or null to derive it from their magnitude
     * @param defaultAction the action of a row that has neither an action nor a label
     * @param truncateLists whether a list beyond {@code max_ids} keeps its last IDs instead of being invalid
     */
    public record Events(
            @Nullable TimestampUnit timestampUnit, @Nullable String defaultAction, boolean truncateLists) {
        public static final Events DEFAULTS = new Events(null, null, false);
    }
}
