package dev.tuvalu.dataset.parser;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableLongArray;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.reader.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts one feature's column to IDs, or to {@link NumericValues}. An {@link IllegalArgumentException} completes a sentence about the value. */
public final class IdParser {
    /** What R, pandas, databases and spreadsheets write for a missing value. */
    public static final ImmutableSet<String> NULL_MARKERS =
            ImmutableSet.of("NA", "N/A", "#N/A", "<NA>", "NULL", "null", "\\N", "nan", "NaN", "None");

    /** What an integer becomes in a floating-point column, with a decimal point or comma. 7E18 may be hexadecimal. */
    private static final Pattern CONVERTED_INTEGER =
            Pattern.compile("-?\\d+(?:[.,](?:0+|\\d*[eE]\\+?\\d+)|[eE]\\+\\d+)");

    private static final CharMatcher FLOATING_POINT_CHARACTERS = CharMatcher.anyOf(".,+");

    private final Topology.Feature feature;
    private final int column;
    private final InputOptions options;
    private final ListParser listParser;
    private final Notices notices;
    private final RoundingDetector rounding = new RoundingDetector();
    private final SeparatorDetector plainSeparators = new SeparatorDetector(' ');
    private final SeparatorDetector bracketedSeparators = new SeparatorDetector(',');
    private boolean fileHasRVector;
    private @Nullable String firstSpaceSeparatedList;
    private boolean fileHasUnquotedWord;
    private @Nullable String firstPythonNullError;

    public IdParser(Topology.Feature feature, int column, InputOptions options, Notices notices) {
        this.notices = notices;
        this.feature = feature;
        this.column = column;
        this.options = options;
        this.listParser = new ListParser(options.values(), feature.getStringIds());
    }

    public int getColumn() {
        return column;
    }

    boolean isNumeric() {
        return feature.getNumeric();
    }

    boolean hasVariableIdCount() {
        return feature.getOptional() || feature.getMaxIds() > 0;
    }

    /** Adds the IDs of the record's value to {@code ids}, and returns their number. A null element of a list is no ID. */
    int parseIds(RecordReader record, ImmutableLongArray.Builder ids) {
        return parseIds(
                record.getValue(column),
                record.getElements(column),
                ids,
                () -> "%s (%s)".formatted(record.describeLocation(column), feature.getName()));
    }

    /** Throws if {@code value} is invalid. It is not counted as a value of the column. */
    void validateIds(@Nullable String value) {
        parseIds(value, null, ImmutableLongArray.builder(), null);
    }

    /** Counts a valid ID as a value of the column. */
    public void recordId(String text, @Nullable Supplier<String> location) {
        if (location != null && !options.values().verbatimIds()) {
            rounding.addId(text, location);
        }
    }

    public void finishFile() throws IOException {
        rounding.finishFile();
        if (fileHasRVector && firstSpaceSeparatedList != null) {
            throw new IOException(firstSpaceSeparatedList
                    + " may be one ID, because R omits c() around one element; --list-separator ',' keeps it,"
                    + " and --list-separator ' ' splits it");
        }
        if (fileHasUnquotedWord && firstPythonNullError != null) {
            throw new IOException(firstPythonNullError);
        }
        fileHasUnquotedWord = false;
        firstPythonNullError = null;
        fileHasRVector = false;
        firstSpaceSeparatedList = null;
    }

    public void finishInput() throws IOException {
        rounding.finishInput(notices);
        plainSeparators.finishInput(notices);
        bracketedSeparators.finishInput(notices);
    }

    /** @param location is null for text that is not a record */
    private int parseIds(
            @Nullable String value,
            @Nullable List<String> elements,
            ImmutableLongArray.Builder ids,
            @Nullable Supplier<String> location) {
        if (value == null
                || (feature.getMaxIds() == 0 && (feature.getStringIds() ? value.isEmpty() : value.isBlank()))) {
            checkArgument(feature.getOptional(), "is missing");
            return 0;
        }
        if (feature.getNumeric()) {
            ids.add(NumericValues.encodeNumber(DecimalNumbers.parseFiniteNumber(value.strip())));
            return 1;
        }
        if (feature.getMaxIds() == 0) {
            ids.add(parseId(value));
            recordId(value, location);
            return 1;
        }
        List<String> texts = new ArrayList<>(elements != null ? elements : splitText(value, location));
        texts.removeIf(String::isEmpty);
        checkArgument(
                texts.size() <= feature.getMaxIds() || options.events().truncateLists(),
                "has %s IDs; the feature's max_ids is %s, and --truncate-lists keeps that many from the end",
                texts.size(),
                feature.getMaxIds());
        int idCount = Math.min(texts.size(), feature.getMaxIds());
        for (String text : texts.subList(texts.size() - idCount, texts.size())) {
            ids.add(ListParser.parseElement(text, this::parseId));
            recordId(text, location);
        }
        if (idCount < texts.size() && location != null) {
            notices.recordOccurrence("lists that are truncated to max_ids", location);
        }
        return idCount;
    }

    private List<String> splitText(String value, @Nullable Supplier<String> location) {
        ListParser.TextList list = listParser.splitText(value);
        if (location != null && feature.getStringIds() && listParser.assumesSeparator()) {
            (list.hasBrackets() ? bracketedSeparators : plainSeparators).addList(list, location);
        }
        if (location != null && feature.getStringIds() && options.values().listSeparator() == null) {
            fileHasRVector |= ListParser.isRVector(value);
            if (firstSpaceSeparatedList == null
                    && !list.hasBrackets()
                    && list.elements().size() > 1) {
                firstSpaceSeparatedList = location.get() + ": " + ErrorMessages.quoteValue(value);
            }
        }
        if (location != null) {
            fileHasUnquotedWord |= list.hasUnquotedWord();
            if (list.omitsPythonNull()) {
                notices.recordOccurrence("lists whose element None or nan is read as a missing value", location);
                if (firstPythonNullError == null) {
                    firstPythonNullError = location.get() + ": " + describePythonNull(value);
                }
            }
        }
        return list.elements();
    }

    private String describePythonNull(String list) {
        return "%s has None or nan, which may be an ID, because the column has strings without quotes; %s, and --null with that text omits it"
                .formatted(
                        ErrorMessages.quoteValue(list),
                        listParser.keepsPythonNullsVerbatim(list)
                                ? "--verbatim-ids reads it as an ID"
                                : "an export as JSON or Parquet is unambiguous");
    }

    public long parseId(String text) {
        if (!feature.getStringIds()) {
            return DecimalNumbers.parseId(text.strip());
        }
        checkArgument(!text.equals(RecordReader.NESTED_VALUE), "is not a string");
        // The decoder puts this character in place of any invalid byte, which would merge distinct IDs.
        checkArgument(text.indexOf('\uFFFD') < 0, "is not valid UTF-8; convert the file to that encoding");
        if (!options.values().verbatimIds()) {
            checkArgument(!NULL_MARKERS.contains(text), "may be a missing value; --verbatim-ids reads it as an ID");
            checkArgument(
                    FLOATING_POINT_CHARACTERS.matchesNoneOf(text)
                            || !CONVERTED_INTEGER.matcher(text).matches(),
                    "is a floating-point number, and would be another string ID than the integer; export the column as text, or pass --verbatim-ids");
        }
        StringIds.findProblem(text).ifPresent(problem -> {
            throw new IllegalArgumentException(problem);
        });
        return StringIds.hashId(text);
    }
}
