package dev.tuvalu.dataset.parser;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import dev.tuvalu.dataset.reader.Columns;
import dev.tuvalu.dataset.reader.ObjectiveColumns;
import dev.tuvalu.dataset.reader.RecordReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses labels, and the text to which a writer converts the object of an {@link ObjectiveColumns}. An
 * {@link IllegalArgumentException} completes a sentence about the value.
 */
final class LabelsParser {
    /** PostgreSQL writes t and f. */
    private static final ImmutableMap<String, Boolean> BINARY_LABELS = ImmutableMap.of(
            "0", false, "0.0", false, "false", false, "f", false, "1", true, "1.0", true, "true", true, "t", true);

    /** Objects, structs and maps differ only in their punctuation: {'a': 1}, {a=1}, {a -> 1}, [('a', 1)], "a"=>"1". */
    private static final Splitter TOKENS =
            Splitter.onPattern("[-=]>|[\\[\\]{}()'\":=,;|]").trimResults().omitEmptyStrings();

    private static final Pattern NUMPY_BOOLEAN = Pattern.compile("\\bnp\\.(True|False)_\\b");

    private LabelsParser() {}

    /** Returns null if {@code text} is not a binary label. */
    static @Nullable Boolean findLabel(String text) {
        return BINARY_LABELS.get(Columns.normalizeName(text));
    }

    /** Returns the value of a binary label or of a decimal number, or else NaN. */
    static float parseLabel(String text) {
        float number = parseNumber(text);
        Boolean label = Float.isNaN(number) ? findLabel(text) : null;
        return label == null ? number : label ? 1 : 0;
    }

    /** Returns NaN unless {@code text} is a decimal number. The result is never -0. */
    static float parseNumber(String text) {
        return (float) DecimalNumbers.parseNumber(text) + 0f;
    }

    /** Returns the text of each named objective's value by column, or the empty string for a null. */
    static Map<Integer, String> parseObject(String text, ObjectiveColumns object, Columns columns) {
        Map<Integer, String> values = new HashMap<>();
        List<String> tokens = splitTokens(text);
        for (int index = 0; index < tokens.size(); index++) {
            int column = object.findFieldColumn(tokens.get(index), columns);
            String value = index + 1 < tokens.size() ? tokens.get(index + 1) : "";
            if (column >= 0) {
                boolean isNull = IdParser.NULL_MARKERS.contains(value);
                checkArgument(
                        (isNull || !Float.isNaN(parseLabel(value))) && !values.containsKey(column),
                        "does not give %s exactly one number, false, true or null; --column %s= ignores the column",
                        tokens.get(index),
                        object.objectName());
                values.put(column, isNull ? "" : value);
            } else if (Float.isNaN(parseLabel(tokens.get(index)))
                    && !IdParser.NULL_MARKERS.contains(tokens.get(index))
                    && !Float.isNaN(parseLabel(value))) {
                columns.recordUnknownField(object, tokens.get(index));
            }
        }
        return values;
    }

    /** Refuses text that may hold labels without their objectives' names, such as [1, 0]. */
    static void checkNoUnnamedLabels(String text) {
        List<String> values = splitTokens(text).stream()
                .flatMap(Splitter.on(' ').omitEmptyStrings()::splitToStream)
                .filter(token -> !IdParser.NULL_MARKERS.contains(token))
                .toList();
        checkArgument(
                !text.contains(RecordReader.NESTED_VALUE)
                        && (values.isEmpty() || values.stream().anyMatch(value -> Float.isNaN(parseLabel(value)))),
                "does not name the objectives of its labels; write a column per objective, or an object; --column labels= ignores the column");
    }

    private static List<String> splitTokens(String text) {
        return TOKENS.splitToList(
                text.contains("np.")
                        ? NUMPY_BOOLEAN
                                .matcher(ListParser.unwrapNumPyScalars(text))
                                .replaceAll("$1")
                        : text);
    }
}
