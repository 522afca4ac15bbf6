package dev.tuvalu.api;

import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A column of a batch in the form that its {@link Fingerprint}, its {@link RoutingHash} and the event log share, so that an ingest
 * node converts each ID once.
 *
 * @param idBytes the little-endian int64 IDs, as {@link IdColumns#convertToIds} returns them; never modified
 */
@SuppressWarnings("ArrayRecordComponent") // Columns are never compared.
public record EncodedColumn(Column column, byte[] idBytes) {
    private static final Comparator<EncodedColumn> NAME_ORDER =
            (left, right) -> left.getFeature().compareTo(right.getFeature());

    /** Returns the columns that have IDs, by ascending feature name. */
    public static List<EncodedColumn> encodeColumns(SendEventsRequest request) {
        var columns = new ArrayList<EncodedColumn>(request.getColumnsCount());
        for (int index = 0; index < request.getColumnsCount(); index++) {
            Column column = IdColumns.convertToIds(request.getColumns(index));
            if (column.getIdsCount() > 0) {
                columns.add(new EncodedColumn(column, encodeIds(column)));
            }
        }
        columns.sort(NAME_ORDER);
        return columns;
    }

    public String getFeature() {
        return column.getFeature();
    }

    private static byte[] encodeIds(Column column) {
        var bytes = new byte[column.getIdsCount() * Long.BYTES];
        ByteBuffer ids = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < column.getIdsCount(); index++) {
            ids.putLong(index * Long.BYTES, column.getIds(index));
        }
        return bytes;
    }
}
