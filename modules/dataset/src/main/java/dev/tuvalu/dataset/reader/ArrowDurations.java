package dev.tuvalu.dataset.reader;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;

/** Finds the durations of a Parquet file. pandas and Polars store one as a plain integer, whose unit is only in the file's Arrow schema. */
final class ArrowDurations {
    private static final String SCHEMA_KEY = "ARROW:schema";

    /** Precedes the length of an Arrow message since Arrow 0.15. */
    private static final int CONTINUATION_MARKER = -1;

    /** The depth of a map's values. The reader uses no deeper field. */
    private static final int MAX_DEPTH = 3;

    private ArrowDurations() {}

    /** Returns a unit such as "nanoseconds" for the path of each duration, and of each list or map of durations. */
    static Map<List<String>, String> readUnits(Map<String, String> metadata) {
        String encoded = metadata.get(SCHEMA_KEY);
        if (encoded == null) {
            return Map.of();
        }
        var units = new HashMap<List<String>, String>();
        try {
            ByteBuffer bytes =
                    ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).order(LITTLE_ENDIAN);
            bytes.position(bytes.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
            var schema = new Schema();
            Message.getRootAsMessage(bytes).header(schema);
            for (int index = 0; index < schema.fieldsLength(); index++) {
                Field field = schema.fields(index);
                addUnits(field, List.of(field.name()), 1, units);
            }
        } catch (RuntimeException _) {
            // The rows do not depend on this schema, so a damaged one does not fail the file.
            return Map.of();
        }
        return units;
    }

    private static void addUnits(Field field, List<String> path, int depth, Map<List<String>, String> units) {
        if (field.typeType() == Type.Duration) {
            var duration = new Duration();
            field.type(duration);
            units.put(path, TimeUnit.name(duration.unit()).toLowerCase(Locale.ROOT) + "s");
        }
        for (int index = 0; depth < MAX_DEPTH && index < field.childrenLength(); index++) {
            Field child = field.children(index);
            var childPath = new ArrayList<>(path);
            if (depth == 1 && field.typeType() == Type.Struct_) {
                childPath.add(child.name());
            }
            addUnits(child, childPath, depth + 1, units);
        }
    }
}
