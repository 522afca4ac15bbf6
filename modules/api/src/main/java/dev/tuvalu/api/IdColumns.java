package dev.tuvalu.api;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.v1.Column;
import java.nio.ByteBuffer;

/** Interprets the lengths in a {@link Column}. A <i>value</i> is the IDs of one event or candidate. A number counts as an ID. */
public final class IdColumns {
    private IdColumns() {}

    public static int countIds(Column column) {
        return column.getIdsCount() + countPackedIds(column) + column.getStringIdsCount() + column.getNumbersCount();
    }

    /** Returns a column with a copy of {@code ids} as its packed_ids. */
    public static Column createPackedColumn(String feature, long[] ids) {
        ByteBuffer bytes = ByteBuffer.allocate(ids.length * Long.BYTES).order(LITTLE_ENDIAN);
        bytes.asLongBuffer().put(ids);
        return Column.newBuilder()
                .setFeature(feature)
                .setPackedIds(UnsafeByteOperations.unsafeWrap(bytes))
                .build();
    }

    /** Returns an equivalent column whose ids are its packed_ids, the hashes of its string_ids, or the {@link NumericValues} of its numbers. */
    public static Column convertToIds(Column column) {
        if (countIds(column) == column.getIdsCount()) {
            return column;
        }
        var ids = new long[countIds(column)];
        copyIds(column, ids);
        Column.Builder converted =
                column.toBuilder().clearIds().clearPackedIds().clearStringIds().clearNumbers();
        for (long id : ids) {
            converted.addIds(id);
        }
        return converted.build();
    }

    /** Writes the ids that {@link #convertToIds} would return to the start of {@code target}. */
    public static void copyIds(Column column, long[] target) {
        int idCount = column.getIdsCount();
        for (int index = 0; index < idCount; index++) {
            target[index] = column.getIds(index);
        }
        if (countPackedIds(column) > 0) {
            column.getPackedIds()
                    .asReadOnlyByteBuffer()
                    .order(LITTLE_ENDIAN)
                    .asLongBuffer()
                    .get(target, idCount, countPackedIds(column));
            idCount += countPackedIds(column);
        }
        for (int index = 0; index < column.getStringIdsCount(); index++) {
            target[idCount++] = StringIds.hashId(column.getStringIds(index));
        }
        for (int index = 0; index < column.getNumbersCount(); index++) {
            target[idCount++] = NumericValues.encodeNumber(column.getNumbers(index));
        }
    }

    /** Returns 0 for an empty column, which stands for any number of values without IDs. */
    public static int countValues(Column column) {
        return column.getIdCountsCount() > 0 ? column.getIdCountsCount() : countIds(column);
    }

    public static int getIdCount(Column column, int valueIndex) {
        return column.getIdCountsCount() > 0 ? column.getIdCounts(valueIndex) : Math.min(1, countIds(column));
    }

    private static int countPackedIds(Column column) {
        return column.getPackedIds().size() / Long.BYTES;
    }
}
