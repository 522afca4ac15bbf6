package dev.tuvalu.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableLongArray;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts one feature's column to IDs. An {@link IllegalArgumentException} completes a sentence about the value. */
final class IdParser {
    /** What R, pandas, databases and spreadsheets write for a missing value. */
    static final ImmutableSet<String> NULL_MARKERS =
            ImmutableSet.of("NA", "N/A", "#N/A", "<NA>", "NULL", "null", "\\N", "nan", "NaN", "None");

    /** What an integer becomes in a floating-point column. */
    private static final Pattern CONVERTED_INTEGER = Pattern.compile("-?\\d+\\.(0+|\\d+[eE]\\+?\\d+)");

    private final Topology.Feature feature;
    private final int column;
    private final InputOptions options;
    private final ListParser listParser;

    IdParser(Topology.Feature feature, int column, InputOptions options) {
        this.feature = feature;
        this.column = column;
        this.options = options;
        this.listParser = new ListParser(options.values(), feature.getStringIds());
    }

    int getColumn() {
        return column;
    }

    boolean hasVariableIdCount() {
        return feature.getOptional() || feature.getMaxIds() > 0;
    }

    /**
     * Adds the IDs of a value to {@code ids}, and returns their number. A null element of a list is no ID.
     *
     * @param elements the result of {@link RecordReader#getElements}
     */
    int parseIds(@Nullable String value, @Nullable List<String> elements, ImmutableLongArray.Builder ids) {
        if (value == null
                || (feature.getMaxIds() == 0 && (feature.getStringIds() ? value.isEmpty() : value.isBlank()))) {
            checkArgument(feature.getOptional(), "is missing");
            return 0;
        }
        if (feature.getMaxIds() == 0) {
            ids.add(parseId(value));
            return 1;
        }
        List<String> texts = new ArrayList<>(listParser.parseList(value, elements));
        texts.removeIf(String::isEmpty);
        checkArgument(
                texts.size() <= feature.getMaxIds() || options.events().truncateLists(),
                "has %s IDs; the feature's max_ids is %s, and --truncate-lists keeps that many from the end",
                texts.size(),
                feature.getMaxIds());
        int idCount = Math.min(texts.size(), feature.getMaxIds());
        for (String text : texts.subList(texts.size() - idCount, texts.size())) {
            ids.add(ListParser.parseElement(text, this::parseId));
        }
        return idCount;
    }

    long parseId(String text) {
        if (!feature.getStringIds()) {
            return DecimalNumbers.parseId(text.strip());
        }
        checkArgument(!text.equals(RecordReader.NESTED_VALUE), "is not a string");
        // The decoder puts this character in place of any invalid byte, which would merge distinct IDs.
        checkArgument(text.indexOf('\uFFFD') < 0, "is not valid UTF-8; convert the file to that encoding");
        if (!options.values().verbatimIds()) {
            checkArgument(!NULL_MARKERS.contains(text), "may be a missing value; --verbatim-ids reads it as an ID");
            checkArgument(
                    text.indexOf('.') < 0 || !CONVERTED_INTEGER.matcher(text).matches(),
                    "is a floating-point number, and would be another string ID than the integer; export the column as text, or pass --verbatim-ids");
        }
        StringIds.findProblem(text).ifPresent(problem -> {
            throw new IllegalArgumentException(problem);
        });
        return StringIds.hashId(text);
    }
}
