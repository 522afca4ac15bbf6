package dev.tuvalu.request;

import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;
import static dev.tuvalu.api.ErrorMessages.quoteValue;
import static dev.tuvalu.api.ErrorMessages.truncateValue;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.tuvalu.api.LabelColumns;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.TuvaluException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * A strict streaming reader of one request body. Each read method consumes the value at the current token. Every error
 * is {@code INVALID_ARGUMENT} or {@code TOO_LARGE} and names the path of the value, such as {@code events[3].clip}.
 */
public final class JsonReader {
    /** Far above the longest token. It bounds what a small compressed body can make the parser allocate. */
    private static final int MAX_STRING_LENGTH = 1 << 20;

    private static final long MAX_UNSIGNED_LONG = -1L;
    private static final long MAX_VALUE_BEFORE_DIGIT = Long.divideUnsigned(MAX_UNSIGNED_LONG, 10);
    private static final int MAX_LAST_DIGIT = (int) Long.remainderUnsigned(MAX_UNSIGNED_LONG, 10);

    /** A factory retains the field names that its parsers have read, so it is replaced after each refused body. */
    private static volatile JsonFactory sharedFactory = createFactory();

    public interface Decoder<Q> {
        Q readRequest(JsonReader reader) throws IOException;
    }

    /** Reads the value of the field or element with the given index. */
    interface ValueReader {
        void readValue(int index) throws IOException;
    }

    /** The fields of one kind of object. Not thread-safe. */
    static final class Fields {
        private final List<String> names;
        private final boolean[] isRequired;
        private final boolean[] isPresent;

        /** The first {@code requiredCount} names are required. */
        Fields(List<String> names, int requiredCount) {
            this(names, field -> field < requiredCount);
        }

        Fields(List<String> names, IntPredicate requiredFields) {
            this.names = names;
            isRequired = new boolean[names.size()];
            isPresent = new boolean[names.size()];
            for (int field = 0; field < isRequired.length; field++) {
                isRequired[field] = requiredFields.test(field);
            }
        }
    }

    private final JsonParser parser;
    /** Selects the unknown fields of the outermost object that are skipped. Any other unknown field is an error. */
    private final Predicate<String> isIgnoredField;

    private JsonReader(JsonParser parser, Predicate<String> isIgnoredField) {
        this.parser = parser;
        this.isIgnoredField = isIgnoredField;
    }

    public static <Q> Q decodeBody(InputStream body, Decoder<Q> decoder) throws IOException {
        return decodeBody(body, decoder, _ -> false);
    }

    static <Q> Q decodeBody(InputStream body, Decoder<Q> decoder, Predicate<String> isIgnoredField) throws IOException {
        boolean isAccepted = false;
        try (JsonParser parser = sharedFactory.createParser(body)) {
            var reader = new JsonReader(parser, isIgnoredField);
            try {
                parser.nextToken();
                Q request = decoder.readRequest(reader);
                if (parser.nextToken() != null) {
                    throw createInvalidArgument("body", "has data after the JSON object");
                }
                isAccepted = true;
                return request;
            } catch (JsonProcessingException error) {
                throw reader.createSyntaxError(error);
            }
        } catch (CharConversionException _) {
            throw createInvalidArgument("body", "is not UTF-8 text");
        } finally {
            if (!isAccepted) {
                sharedFactory = createFactory();
            }
        }
    }

    private static JsonFactory createFactory() {
        return JsonFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(MAX_STRING_LENGTH)
                        .build())
                .build();
    }

    boolean isBodyEmpty() {
        return !parser.hasCurrentToken();
    }

    /** Reads an object, refusing unknown, repeated and missing fields. A null optional field counts as absent. */
    void readObject(Fields fields, ValueReader fieldReader) throws IOException {
        requireToken(JsonToken.START_OBJECT, "an object");
        Arrays.fill(fields.isPresent, false);
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int field = fields.names.indexOf(name);
            if (field < 0) {
                boolean isTopLevel = parser.getParsingContext().getParent().inRoot();
                if (isTopLevel && isIgnoredField.test(name)) {
                    parser.nextToken();
                    parser.skipChildren();
                    continue;
                }
                throw createInvalidArgument(getPath(), "unknown field; the fields are " + fields.names);
            }
            if (fields.isPresent[field]) {
                throw createInvalidArgument(getPath(), "the field is repeated");
            }
            fields.isPresent[field] = true;
            if (parser.nextToken() != JsonToken.VALUE_NULL || fields.isRequired[field]) {
                fieldReader.readValue(field);
            }
        }
        for (int field = 0; field < fields.isRequired.length; field++) {
            if (fields.isRequired[field] && !fields.isPresent[field]) {
                throw createInvalidArgument(
                        appendField(formatPath(parser.getParsingContext()), fields.names.get(field)),
                        "the field is required");
            }
        }
    }

    /** Reads an array of 1 to {@code limit} elements, and returns their number. It stops at the first beyond the limit. */
    int readArray(int limit, ValueReader elementReader) throws IOException {
        requireToken(JsonToken.START_ARRAY, "an array");
        String path = getPath();
        int count = 0;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            RequestValidator.validateCount(path, count + 1, limit);
            elementReader.readValue(count++);
        }
        RequestValidator.validateCount(path, count, limit);
        return count;
    }

    /** Reads an array of 0 to {@code maxIds} IDs, and returns their number. */
    int readIdList(int maxIds, ValueReader idReader) throws IOException {
        requireToken(JsonToken.START_ARRAY, "an array of IDs");
        JsonStreamContext parent = parser.getParsingContext().getParent();
        int count = 0;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (count == maxIds) {
                throw createInvalidArgument(formatPath(parent), "has more IDs than the feature's max_ids of " + maxIds);
            }
            idReader.readValue(count++);
        }
        return count;
    }

    double readFiniteNumber() throws IOException {
        double number = parser.currentToken().isNumeric() ? parser.getDoubleValue() : Double.NaN;
        if (!Double.isFinite(number)) {
            throw createTypeError("a finite number");
        }
        return number;
    }

    /** An integer stands for its decimal digits. */
    String readStringId() throws IOException {
        if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT) {
            requireToken(JsonToken.VALUE_STRING, "a string or an integer");
        }
        String id = parser.getText();
        StringIds.findProblem(id).ifPresent(problem -> {
            throw createInvalidArgument(getPath(), problem);
        });
        return id;
    }

    boolean readFlag() throws IOException {
        float flag = readNumberOrBoolean();
        if (!LabelColumns.isBinary(flag)) {
            throw createTypeError("0, 1, false or true");
        }
        return flag == 1;
    }

    float readLabel(String objective, boolean isAmount) throws IOException {
        float label = readNumberOrBoolean();
        if (!Limits.isValidLabel(label, isAmount)) {
            throw createTypeError(Limits.describeLabelRange(objective, isAmount));
        }
        return label;
    }

    /** Returns NaN for any other token. */
    private float readNumberOrBoolean() throws IOException {
        return switch (parser.currentToken()) {
            case VALUE_FALSE -> 0;
            case VALUE_TRUE -> 1;
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getFloatValue();
            default -> Float.NaN;
        };
    }

    /** {@code expectedRange} appears only in the error. */
    float readFloat(String expectedRange) throws IOException {
        if (!parser.currentToken().isNumeric()) {
            throw createTypeError(expectedRange);
        }
        return parser.getFloatValue();
    }

    float readWeight() throws IOException {
        float weight = readFloat(Limits.WEIGHT_RANGE);
        if (!Limits.isValidWeight(weight)) {
            throw createTypeError(Limits.WEIGHT_RANGE);
        }
        return weight;
    }

    String readString() throws IOException {
        requireToken(JsonToken.VALUE_STRING, "a string");
        return parser.getText();
    }

    /** Skips a number or a string. */
    void skipScalar() throws IOException {
        if (!parser.currentToken().isNumeric()) {
            requireToken(JsonToken.VALUE_STRING, "a number or a string");
        }
    }

    boolean readBoolean() throws IOException {
        if (!parser.currentToken().isBoolean()) {
            throw createTypeError("true or false");
        }
        return parser.getBooleanValue();
    }

    int readInteger(int maximum) throws IOException {
        long value = readDigits(maximum);
        RequestValidator.validateRange(getPath(), value, maximum);
        return (int) value;
    }

    long readUnsignedLong() throws IOException {
        return readDigits(MAX_UNSIGNED_LONG);
    }

    /**
     * Reads the digits of a number or a string directly, so that no value passes through floating point. The unsigned
     * {@code maximum} appears only in the error.
     */
    private long readDigits(long maximum) throws IOException {
        JsonToken token = parser.currentToken();
        if ((token != JsonToken.VALUE_NUMBER_INT && token != JsonToken.VALUE_STRING) || parser.getTextLength() == 0) {
            throw createIntegerError(maximum);
        }
        char[] text = parser.getTextCharacters();
        int end = parser.getTextOffset() + parser.getTextLength();
        long value = 0;
        for (int index = parser.getTextOffset(); index < end; index++) {
            int digit = text[index] - '0';
            if (digit < 0 || digit > 9 || causesOverflow(value, digit)) {
                throw createIntegerError(maximum);
            }
            value = value * 10 + digit;
        }
        return value;
    }

    /** Returns the path of the value at the current token. */
    String getPath() {
        JsonStreamContext context = parser.getParsingContext();
        JsonToken token = parser.currentToken();
        String path = formatPath(token != null && token.isStructStart() ? context.getParent() : context);
        return path.isEmpty() ? "body" : path;
    }

    /** Tests the value first: that branch is predictable, and one on the digit is not. */
    private static boolean causesOverflow(long value, int digit) {
        return Long.compareUnsigned(value, MAX_VALUE_BEFORE_DIGIT) >= 0
                && (value != MAX_VALUE_BEFORE_DIGIT || digit > MAX_LAST_DIGIT);
    }

    private static String formatPath(JsonStreamContext context) {
        if (context.inRoot()) {
            return "";
        }
        String parentPath = formatPath(context.getParent());
        if (context.inArray()) {
            return parentPath + "[" + context.getCurrentIndex() + "]";
        }
        return context.hasCurrentName() ? appendField(parentPath, context.getCurrentName()) : parentPath;
    }

    private static String appendField(String path, String name) {
        return (path.isEmpty() ? "" : path + ".") + truncateValue(name);
    }

    private void requireToken(JsonToken expectedToken, String expectedType) throws IOException {
        if (parser.currentToken() != expectedToken) {
            throw createTypeError(expectedType);
        }
    }

    private TuvaluException createIntegerError(long maximum) throws IOException {
        return createTypeError("an integer from 0 to " + Long.toUnsignedString(maximum) + ", in decimal digits only");
    }

    private TuvaluException createTypeError(String expectedType) throws IOException {
        String actual = switch (parser.currentToken()) {
            case null -> "empty";
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> quoteValue(parser.getText());
            default -> truncateValue(parser.getText());
        };
        return createInvalidArgument(getPath(), "is " + actual + "; expected " + expectedType);
    }

    private TuvaluException createSyntaxError(JsonProcessingException error) {
        JsonLocation location = parser.currentLocation();
        // Jackson appends a description of its own source and settings in parentheses.
        String problem =
                error.getOriginalMessage().replaceFirst("(?s) \\((start marker|for \\w+ starting).*|: enable `.*", "");
        return createInvalidArgument(
                getPath(),
                "invalid JSON at line %d, column %d: %s"
                        .formatted(location.getLineNr(), location.getColumnNr(), problem));
    }
}
