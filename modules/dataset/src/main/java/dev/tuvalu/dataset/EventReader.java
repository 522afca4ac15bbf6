package dev.tuvalu.dataset;

import static dev.tuvalu.api.ErrorMessages.quoteValue;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/** One pass over an {@link EventFile}. The accessors describe the event that {@link #readEvent} last read. */
public final class EventReader implements Closeable {
    /** Bounds the title lines and the header, from which the format is determined. */
    private static final int PREVIEW_LENGTH = 1 << 16;

    private static final Pattern FLOATING_POINT_NUMBER = Pattern.compile("\\d+([.,]\\d+)?([eE][+-]?\\d+)?");

    private final EventFile file;
    private final BufferedReader text;
    private final List<String> fieldNames;
    private final List<String> actionNames;
    private final RecordReader records;
    private final int actionField;
    private final int timestampField;
    private final long[] ids;
    private int actionIndex;

    EventReader(EventFile file, BufferedReader text) throws IOException {
        this.file = file;
        this.text = text;
        fieldNames = Stream.concat(file.features().stream(), Stream.of("action", "timestamp_ms"))
                .map(RecordReader::normalizeName)
                .toList();
        actionNames = file.actions().stream().map(RecordReader::normalizeName).toList();
        ids = new long[file.features().size()];
        actionField = ids.length;
        timestampField = actionField + 1;
        String preview = readPreview(text);
        records = preview.stripLeading().startsWith("{")
                ? new JsonRecordReader(text, fieldNames)
                : new DelimitedRecordReader(text, preview, fieldNames, timestampField);
    }

    /** Advances to the next event; returns false at the end of the file. */
    public boolean readEvent() throws IOException {
        try {
            if (!records.readRecord()) {
                return false;
            }
            for (int feature = 0; feature < ids.length; feature++) {
                ids[feature] = parseUnsignedInteger(feature);
            }
            actionIndex = parseAction();
            return true;
        } catch (IOException error) {
            throw file.createError(error);
        }
    }

    /** Returns one ID per feature, in an array that the next event overwrites. */
    public long[] getIds() {
        return ids;
    }

    /** Returns an index into the file's {@code actions}. */
    public int getActionIndex() {
        return actionIndex;
    }

    /** Parses the optional {@code timestamp_ms} field, which is not validated unless this method is called. */
    public OptionalLong parseTimestampMillis() throws IOException {
        try {
            return records.getValue(timestampField) == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(parseUnsignedInteger(timestampField));
        } catch (IOException error) {
            throw file.createError(error);
        }
    }

    @Override
    public void close() throws IOException {
        text.close();
    }

    private long parseUnsignedInteger(int field) throws IOException {
        String value = getRequiredValue(field);
        try {
            return Long.parseUnsignedLong(value);
        } catch (NumberFormatException error) {
            boolean isFloatingPoint = !value.chars().allMatch(Character::isDigit)
                    && FLOATING_POINT_NUMBER.matcher(value).matches();
            throw createFieldError(
                    field,
                    quoteValue(value) + " is not an integer from 0 to 2^64-1"
                            + (isFloatingPoint ? "; it may have lost digits, so export the column as text" : ""));
        }
    }

    private int parseAction() throws IOException {
        String value = getRequiredValue(actionField);
        int index = file.actions().indexOf(value);
        index = index >= 0 ? index : actionNames.indexOf(RecordReader.normalizeName(value));
        if (index < 0) {
            throw createFieldError(actionField, quoteValue(value) + " is not one of " + file.actions());
        }
        return index;
    }

    private String getRequiredValue(int field) throws IOException {
        String value = records.getValue(field);
        if (value == null || value.isBlank()) {
            throw createFieldError(field, "the value is missing");
        }
        return value.strip();
    }

    private IOException createFieldError(int field, String problem) {
        return new IOException(
                "%s (%s): %s".formatted(records.describeLocation(field), fieldNames.get(field), problem));
    }

    private static String readPreview(BufferedReader text) throws IOException {
        char[] characters = new char[PREVIEW_LENGTH];
        text.mark(PREVIEW_LENGTH);
        int length = IOUtils.read(text, characters);
        text.reset();
        return new String(characters, 0, length);
    }
}
