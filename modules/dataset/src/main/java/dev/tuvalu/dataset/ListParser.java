package dev.tuvalu.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import dev.tuvalu.api.ErrorMessages;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Splits the text of a list. An {@link IllegalArgumentException} completes a sentence about the value. */
final class ListParser {
    /** Python writes single quotes. */
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private static final CharMatcher QUOTES = CharMatcher.anyOf("'\"");
    private static final CharMatcher OTHER_SEPARATORS = CharMatcher.anyOf(",;|");

    private final InputOptions.Values options;
    private final Splitter splitter;
    private final Splitter bracketedSplitter;

    ListParser(InputOptions.Values options, boolean hasStringElements) {
        this.options = options;
        this.splitter = createSplitter(options, " \t");
        // NumPy separates numbers by spaces, but quotes strings.
        this.bracketedSplitter = createSplitter(options, hasStringElements ? "," : ", \t\r\n");
    }

    /** Returns the elements, in which a null is the empty string. {@code elements} is the result of {@link RecordReader#getElements}. */
    List<String> parseList(String value, @Nullable List<String> elements) {
        return elements != null
                ? elements
                : Lists.transform(splitText(value), text -> options.nullTexts().contains(text) ? "" : text);
    }

    /** Parses one element, and names it in an error. */
    static long parseElement(String text, ToLongFunction<String> parser) {
        try {
            return parser.applyAsLong(text);
        } catch (IllegalArgumentException error) {
            throw new IllegalArgumentException(
                    "has the element %s, which %s".formatted(ErrorMessages.quoteValue(text), error.getMessage()),
                    error);
        }
    }

    private List<String> splitText(String value) {
        checkArgument(!value.equals(RecordReader.NESTED_VALUE), "is not a list of numbers or strings");
        if (!(value.startsWith("[") && value.endsWith("]")) && !(value.startsWith("{") && value.endsWith("}"))) {
            checkArgument(
                    options.listSeparator() != null || options.verbatimIds() || OTHER_SEPARATORS.matchesNoneOf(value),
                    "is not separated by spaces; name its separator with --list-separator, or pass --verbatim-ids if the IDs contain it");
            return splitter.splitToList(value);
        }
        String content = value.substring(1, value.length() - 1);
        if (QUOTES.matchesNoneOf(content)) {
            return bracketedSplitter.splitToList(content);
        }
        try {
            return Arrays.stream(JSON.readValue("[" + content + "]", String[].class))
                    .map(Strings::nullToEmpty)
                    .toList();
        } catch (JsonProcessingException error) {
            throw new IllegalArgumentException("has brackets and quotes, but is not a JSON or Python list", error);
        }
    }

    private static Splitter createSplitter(InputOptions.Values options, String defaultSeparators) {
        return Splitter.on(CharMatcher.anyOf(Objects.toString(options.listSeparator(), defaultSeparators)))
                .trimResults()
                .omitEmptyStrings();
    }
}
