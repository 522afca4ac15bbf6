package dev.tuvalu.request;

import com.google.common.primitives.ImmutableLongArray;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.data.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the field {@code ids}, whose type depends on a field {@code feature} that may follow it. Not thread-safe. */
final class JsonRowIds {
    private final Schema schema;
    private final ImmutableLongArray.Builder integers = ImmutableLongArray.builder();
    private final List<String> strings = new ArrayList<>();

    /** Why the IDs are not integers. */
    private @Nullable TuvaluException integerError;

    JsonRowIds(Schema schema) {
        this.schema = schema;
    }

    void readIds(JsonReader reader, int limit) throws IOException {
        reader.readArray(
                limit,
                schema.hasStringIds() ? _ -> readBothTypes(reader) : _ -> integers.add(reader.readUnsignedLong()));
    }

    /** Passes the IDs to the consumer for the feature's type. An unknown feature is left to the validator. */
    void addIds(String featureName, LongConsumer addInteger, Consumer<String> addString) {
        int feature = schema.findFeature(featureName);
        if (feature < 0 || schema.getFeature(feature).hasStringIds()) {
            strings.forEach(addString);
        } else if (integerError != null) {
            throw integerError;
        } else {
            integers.build().forEach(addInteger);
        }
    }

    private void readBothTypes(JsonReader reader) throws IOException {
        strings.add(reader.readStringId());
        if (integerError == null) {
            try {
                integers.add(reader.readUnsignedLong());
            } catch (TuvaluException error) {
                integerError = error;
            }
        }
    }
}
