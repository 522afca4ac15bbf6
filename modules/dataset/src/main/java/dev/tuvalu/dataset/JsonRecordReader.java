package dev.tuvalu.dataset;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a sequence of JSON objects. Numbers are taken as their source text, so no ID passes through a double. */
final class JsonRecordReader implements RecordReader {
    /** Python writes NaN for a missing number, which must not fail a field that is ignored. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final JsonParser parser;
    private final List<String> fieldNames;
    private final @Nullable String[] values;
    private final JsonLocation[] locations;

    JsonRecordReader(Reader text, List<String> fieldNames) throws IOException {
        this.parser = JSON.createParser(text);
        this.fieldNames = fieldNames;
        this.values = new String[fieldNames.size()];
        this.locations = new JsonLocation[fieldNames.size()];
    }

    @Override
    public boolean readRecord() throws IOException {
        try {
            JsonToken token = parser.nextToken();
            if (token == null) {
                return false;
            }
            if (token != JsonToken.START_OBJECT) {
                throw new IOException(formatLocation(parser.currentTokenLocation()) + ": expected a JSON object");
            }
            Arrays.fill(values, null);
            Arrays.fill(locations, parser.currentTokenLocation());
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                readField();
            }
            return true;
        } catch (JsonProcessingException error) {
            throw new IOException(formatLocation(parser.currentLocation()) + ": " + error.getOriginalMessage(), error);
        }
    }

    @Override
    public @Nullable String getValue(int field) {
        return values[field];
    }

    @Override
    public String describeLocation(int field) {
        return formatLocation(locations[field]);
    }

    private void readField() throws IOException {
        int field = fieldNames.indexOf(RecordReader.normalizeName(parser.currentName()));
        parser.nextToken();
        if (field >= 0) {
            locations[field] = parser.currentTokenLocation();
            if (values[field] != null) {
                throw new IOException("%s: the object has the key \"%s\" more than once"
                        .formatted(describeLocation(field), fieldNames.get(field)));
            }
            values[field] = parser.getText();
        }
        parser.skipChildren();
    }

    private static String formatLocation(JsonLocation location) {
        return "line %d, column %d".formatted(location.getLineNr(), location.getColumnNr());
    }
}
