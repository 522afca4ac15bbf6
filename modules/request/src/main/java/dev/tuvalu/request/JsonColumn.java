package dev.tuvalu.request;

import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.core.data.Schema;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Reads the values of one feature from successive JSON objects. Not thread-safe. */
final class JsonColumn {
    private final Schema.Feature feature;
    private final Column.Builder column;

    JsonColumn(Schema.Feature feature) {
        this.feature = feature;
        column = Column.newBuilder().setFeature(feature.name());
    }

    static JsonColumn[] createColumns(List<Schema.Feature> features) {
        var columns = new JsonColumn[features.size()];
        Arrays.setAll(columns, index -> new JsonColumn(features.get(index)));
        return columns;
    }

    static long countIds(JsonColumn[] columns) {
        long idCount = 0;
        for (JsonColumn column : columns) {
            idCount += column.column.getIdsCount();
        }
        return idCount;
    }

    /** Reads the value of the object at {@code objectIndex}. The objects since the previous call have no IDs. */
    void readValue(JsonReader reader, int objectIndex) throws IOException {
        if (!feature.hasVariableIdCount()) {
            readId(reader);
            return;
        }
        padIdCounts(objectIndex);
        if (feature.isList()) {
            column.addIdCounts(reader.readIdList(feature.maxIds(), _ -> readId(reader)));
        } else {
            readId(reader);
            column.addIdCounts(1);
        }
    }

    Column buildColumn(int objectCount) {
        if (feature.hasVariableIdCount()) {
            padIdCounts(objectCount);
        }
        return column.build();
    }

    /** Strings are hashed at once, so that a decoded request is as small as one with integers. */
    private void readId(JsonReader reader) throws IOException {
        switch (feature.idType()) {
            case INTEGER -> column.addIds(reader.readUnsignedLong());
            case STRING -> column.addIds(StringIds.hashId(reader.readStringId()));
            case NUMBER -> column.addNumbers(reader.readFiniteNumber());
        }
    }

    private void padIdCounts(int objectCount) {
        while (column.getIdCountsCount() < objectCount) {
            column.addIdCounts(0);
        }
    }
}
