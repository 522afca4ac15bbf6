package dev.tuvalu.dataset;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.ImmutableLongArray;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts one feature's column to IDs. An {@link IllegalArgumentException} completes a sentence about the value. */
record IdParser(Topology.Feature feature, int column) {
    private static final Splitter LIST_SPLITTER =
            Splitter.on(CharMatcher.anyOf(" \t")).omitEmptyStrings();

    boolean hasVariableIdCount() {
        return feature.getOptional() || feature.getMaxIds() > 0;
    }

    /**
     * Adds the IDs of a value to {@code ids}, and returns their number.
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
        List<String> texts = elements == null ? splitList(value) : elements;
        checkArgument(
                texts.size() <= feature.getMaxIds(),
                "has %s IDs; the feature's max_ids is %s",
                texts.size(),
                feature.getMaxIds());
        for (String text : texts) {
            try {
                ids.add(parseId(text));
            } catch (IllegalArgumentException error) {
                throw new IllegalArgumentException(
                        "has the element %s, which %s".formatted(quoteValue(text), error.getMessage()), error);
            }
        }
        return texts.size();
    }

    /** The text of a Python or JSON list would otherwise pass as string IDs with brackets and quotes. */
    private static List<String> splitList(String value) {
        checkArgument(
                !value.equals(RecordReader.NESTED_VALUE) && !(value.startsWith("[") && value.endsWith("]")),
                "is not a list of IDs that are separated by spaces");
        return LIST_SPLITTER.splitToList(value);
    }

    private long parseId(String text) {
        if (!feature.getStringIds()) {
            return DecimalNumbers.parseId(text.strip());
        }
        checkArgument(!text.equals(RecordReader.NESTED_VALUE), "is not a string");
        // The decoder puts this character in place of any invalid byte, which would merge distinct IDs.
        checkArgument(text.indexOf('\uFFFD') < 0, "is not valid UTF-8; convert the file to that encoding");
        StringIds.findProblem(text).ifPresent(problem -> {
            throw new IllegalArgumentException(problem);
        });
        return StringIds.hashId(text);
    }
}
