package dev.tuvalu.dataset.reader;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.tuvalu.dataset.InvalidRowException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.input.ProxyReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sequence of JSON objects, or of arrays of them. Numbers are taken as their source text, so no ID passes
 * through a double.
 */
final class JsonRecordReader implements RecordReader {
    /** Python writes NaN for a missing number, which must not fail a column that is ignored. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    /** The limit that the parser of delimited text has too. */
    private static final int MAX_RECORD_LENGTH = 16 << 20;

    private static final int MAX_ELEMENTS = 1 << 16;

    private final String fileName;
    private final BufferedReader text;
    private final Columns columns;
    private final boolean parsesEachLine;
    private final @Nullable String[] values;
    private final @Nullable JsonLocation[] locations;
    private final Map<Integer, List<String>> elementsByColumn = new HashMap<>();
    private final List<String> keys = new ArrayList<>();
    /** The column of each key, which is kept for the next object because its keys are usually the same. */
    private final List<Integer> keyColumns = new ArrayList<>();

    /** By key; null for a used key and for a nested value. */
    private final List<@Nullable String> unusedTexts = new ArrayList<>();

    private JsonParser parser;
    private JsonLocation recordLocation = JsonLocation.NA;
    private int keyCount;
    private int recordLength;

    /** Why the current object is invalid. It is read to its end first, so that the next one can be read. */
    private @Nullable String objectError;
    /** The line that {@link #parser} holds, if {@link #parsesEachLine}. */
    private long lineNumber;

    /** @param parsesEachLine confines a syntax error to its line, but requires that no object spans lines */
    JsonRecordReader(String fileName, BufferedReader text, Columns columns, boolean parsesEachLine) throws IOException {
        this.fileName = fileName;
        this.text = new BufferedReader(new ProxyReader(text) {
            @Override
            protected void afterRead(int characterCount) throws IOException {
                recordLength += characterCount;
                if (recordLength > MAX_RECORD_LENGTH) {
                    throw new IOException("a record after line %d exceeds %d characters"
                            .formatted(
                                    Math.max(
                                            lineNumber, parser.currentLocation().getLineNr() - 1),
                                    MAX_RECORD_LENGTH));
                }
            }
        });
        this.columns = columns;
        this.parsesEachLine = parsesEachLine;
        this.values = new String[columns.getCount()];
        this.locations = new JsonLocation[columns.getCount()];
        this.parser = parsesEachLine ? JSON.createParser("") : JSON.createParser(this.text);
    }

    @Override
    public boolean readRecord() throws IOException {
        recordLength = 0;
        try {
            JsonToken token = findRecordStart();
            if (token == null) {
                return false;
            }
            recordLocation = parser.currentTokenLocation();
            if (token != JsonToken.START_OBJECT) {
                parser.skipChildren();
                throw new InvalidRowException(formatLocation(recordLocation) + ": expected a JSON object");
            }
            readObject();
            return true;
        } catch (JsonProcessingException error) {
            String message = formatLocation(parser.currentLocation()) + ": " + error.getOriginalMessage();
            if (parsesEachLine) {
                parser = JSON.createParser("");
                throw new InvalidRowException(message);
            }
            throw new IOException(message, error);
        } catch (InvalidRowException error) {
            throw error;
        } catch (IOException error) {
            throw new IOException(fileName + ": the text is unreadable: " + error, error);
        }
    }

    @Override
    public @Nullable String getValue(int column) {
        return values[column];
    }

    @Override
    public @Nullable List<String> getElements(int column) {
        return elementsByColumn.get(column);
    }

    @Override
    public String describeLocation(int column) {
        JsonLocation location = locations[column];
        return formatLocation(location == null ? recordLocation : location);
    }

    @Override
    public List<String> getColumnNames() {
        return keys.subList(0, keyCount);
    }

    @Override
    public @Nullable String getTextAt(int position) {
        return unusedTexts.get(position);
    }

    @Override
    public boolean omitsNullColumns() {
        return true;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }

    private @Nullable JsonToken findRecordStart() throws IOException {
        while (true) {
            JsonToken token = parser.nextToken();
            if (token == null) {
                String line = parsesEachLine ? text.readLine() : null;
                if (line == null) {
                    return null;
                }
                parser.close();
                parser = JSON.createParser(line);
                lineNumber++;
            } else if (token != JsonToken.END_ARRAY
                    && !(token == JsonToken.START_ARRAY
                            && parser.getParsingContext().getNestingDepth() == 1)) {
                return token;
            }
        }
    }

    private void readObject() throws IOException {
        Arrays.fill(values, null);
        Arrays.fill(locations, null);
        elementsByColumn.clear();
        unusedTexts.clear();
        objectError = null;
        for (keyCount = 0; parser.nextToken() == JsonToken.FIELD_NAME; keyCount++) {
            String key = parser.currentName();
            int column = findColumn(key);
            ObjectiveColumns object = parser.nextToken() == JsonToken.START_OBJECT ? columns.findObject(column) : null;
            if (object != null) {
                readFields(object);
            } else if (column >= 0) {
                readValue(column);
            }
            unusedTexts.add(column >= 0 || parser.currentToken().isStructStart() ? null : getTokenText());
            parser.skipChildren();
        }
        if (objectError != null) {
            throw new InvalidRowException(objectError);
        }
    }

    private void readFields(ObjectiveColumns object) throws IOException {
        for (String objective = parser.nextFieldName(); objective != null; objective = parser.nextFieldName()) {
            parser.nextToken();
            int column = object.findFieldColumn(objective, columns);
            if (column >= 0) {
                readValue(column);
            } else {
                columns.recordUnknownField(object, objective);
            }
            parser.skipChildren();
        }
    }

    private void readValue(int column) throws IOException {
        boolean isDuplicate = locations[column] != null;
        locations[column] = parser.currentTokenLocation();
        if (isDuplicate) {
            objectError = "%s: the object has the key \"%s\" more than once"
                    .formatted(describeLocation(column), columns.getName(column));
        }
        values[column] = parser.currentToken().isNumeric() && parser.getText().equals("NaN")
                ? columns.formatNan(column)
                : getTokenText();
        if (parser.isExpectedStartArrayToken()) {
            var elements = new ArrayList<String>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                if (elements.size() < MAX_ELEMENTS) {
                    elements.add(getTokenText());
                } else if (objectError == null) {
                    objectError = "%s: the list has over %d elements".formatted(describeLocation(column), MAX_ELEMENTS);
                }
                parser.skipChildren();
            }
            elementsByColumn.put(column, elements);
        }
    }

    private String getTokenText() throws IOException {
        return switch (parser.currentToken()) {
            case START_ARRAY, START_OBJECT -> NESTED_VALUE;
            case VALUE_NULL -> "";

            default -> parser.getText();
        };
    }

    private int findColumn(String key) {
        if (keyCount == keys.size()) {
            keys.add(key);
            keyColumns.add(columns.findColumn(key));
        } else if (!keys.get(keyCount).equals(key)) {
            keys.set(keyCount, key);
            keyColumns.set(keyCount, columns.findColumn(key));
        }
        return keyColumns.get(keyCount);
    }

    private String formatLocation(JsonLocation location) {
        return fileName + ": line " + (parsesEachLine ? lineNumber : location.getLineNr()) + ", column "
                + location.getColumnNr();
    }
}
