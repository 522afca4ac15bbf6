package dev.tuvalu.simulation.history;

import dev.tuvalu.api.v1.RowValues;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A row's fixed-point weights and event count. An absent row has no weights. */
public record RowValue(List<Short> weights, long eventCount) {
    public static final RowValue ABSENT = new RowValue(List.of(), 0);

    public boolean isPresent() {
        return !weights.isEmpty();
    }

    /** Returns a weight as every reader must see it: 0 for an absent row. */
    public short getWeight(int index) {
        return isPresent() ? weights.get(index) : 0;
    }

    public static Map<RowKey, RowValue> decodeRows(RowValues rows) {
        var values = new LinkedHashMap<RowKey, RowValue>();
        ByteBuffer bytes = rows.getWeights().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        List<RowKey> keys = RowKey.listKeys(rows.getKeys());
        for (int index = 0; index < keys.size(); index++) {
            List<Short> weights = Stream.generate(() -> bytes.getShort())
                    .limit(rows.getWeights().size() / Short.BYTES / keys.size())
                    .toList();
            values.put(keys.get(index), new RowValue(weights, rows.getEventCounts(index)));
        }
        return values;
    }
}
