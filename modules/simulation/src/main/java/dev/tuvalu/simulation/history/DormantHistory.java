package dev.tuvalu.simulation.history;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.table.TableLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The reference copy of one shard's dormant rows. It shares no code with the nodes' tier. */
final class DormantHistory {
    private final TableLayout layout;
    private final Map<RowKey, RowValue> rowsByKey = new HashMap<>();

    /** The events of each row in memory that precede its promotion, and that the row column therefore lacks. */
    private final Map<RowKey, Long> promotedEventCounts = new HashMap<>();

    DormantHistory(TableLayout layout) {
        this.layout = layout;
    }

    int getRowCount() {
        return rowsByKey.size();
    }

    void applyChanges(DormantChanges changes) {
        List<RowKey> removedKeys = RowKey.listKeys(changes.getRemovedKeys());
        for (int index = 0; index < removedKeys.size(); index++) {
            RowKey key = removedKeys.get(index);
            long eventCount = changes.getRemovedEventCounts(index);
            RowValue row = rowsByKey.remove(key);
            verify(
                    row != null && row.eventCount() == eventCount,
                    "A step removes %s with eventCount=%s, but its dormant row is %s",
                    key,
                    eventCount,
                    row);
            if (index < changes.getPromotedCount()) {
                promotedEventCounts.put(key, eventCount);
            }
        }
        ByteBuffer added = changes.getAddedRows().asReadOnlyByteBuffer().slice();
        for (int offset = 0; offset < added.limit(); offset += layout.getRowBytes()) {
            addRow(added.slice(offset, layout.getRowBytes()).order(ByteOrder.LITTLE_ENDIAN));
        }
    }

    /** Records that a row was removed or overwritten. */
    void clearPromotion(RowKey key) {
        promotedEventCounts.remove(key);
    }

    /** Returns the value of a key for which the row columns alone give {@code resident}. */
    RowValue resolveRow(RowKey key, RowValue resident) {
        if (!resident.isPresent()) {
            return rowsByKey.getOrDefault(key, RowValue.ABSENT);
        }
        verify(!rowsByKey.containsKey(key), "%s is both in memory and dormant", key);
        return new RowValue(resident.weights(), resident.eventCount() + promotedEventCounts.getOrDefault(key, 0L));
    }

    private void addRow(ByteBuffer row) {
        long id = row.getLong();
        List<Short> weights = Stream.generate(() -> row.getShort())
                .limit(layout.dimension() + 1L)
                .toList();
        var key = new RowKey(row.get() - 1, id);
        var value = new RowValue(weights, row.getLong(row.limit() - 2 * Long.BYTES));
        verify(rowsByKey.put(key, value) == null, "A step adds %s, which is already dormant", key);
        clearPromotion(key);
    }
}
