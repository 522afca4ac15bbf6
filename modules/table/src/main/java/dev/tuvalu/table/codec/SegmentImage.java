package dev.tuvalu.table.codec;

import static dev.tuvalu.table.codec.FrameFormat.SEGMENT;
import static dev.tuvalu.table.memory.NativeMemory.ADDRESS_SPACE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.memory.Segment;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * A verified copy of one segment at one version. The importer rebuilds the index. Inside a {@link FrameFormat} frame:
 *
 * <pre>
 * int64  version
 * int16  segment number
 * int16  segment count
 * int16  dimension
 * int8   feature count
 * int8   1 if the rows have optimizer state, otherwise 0
 * int32  the number of rows, free ones included
 * the rows in the order of their row indexes, as specified by {@link RowFormat}
 * from format version 2, up to the end: the skip records, as a SkipChanges message
 * </pre>
 */
public record SegmentImage(
        long version, int number, int rowIndexLimit, RowFormat format, MemorySegment rows, SkipChanges skipRecords) {
    private static final int HEADER_BYTES = Long.BYTES + 3 * Short.BYTES + 2 * Byte.BYTES + Integer.BYTES;

    public static ByteString encodeSegment(
            RowStore store,
            int number,
            long version,
            boolean withOptimizerState,
            int activeRowLimit,
            SkipChanges skipRecords) {
        TableLayout layout = store.getLayout();
        Segment segment = store.getSegment(number);
        int limit = Math.min(segment.getRowIndexLimit(), activeRowLimit);
        int rowBytes =
                RowFormat.createFormat(layout.dimension(), withOptimizerState).rowBytes();
        ByteBuffer frame = SEGMENT.startFrame(
                        Math.toIntExact(HEADER_BYTES + (long) limit * rowBytes + skipRecords.getSerializedSize()))
                .putLong(version)
                .putShort((short) number)
                .putShort((short) layout.segmentCount())
                .putShort((short) layout.dimension())
                .put((byte) layout.featureCount())
                .put((byte) (withOptimizerState ? 1 : 0))
                .putInt(limit);
        int rowsPerPage = layout.rowsPerPage();
        MemorySegment output = MemorySegment.ofBuffer(frame);
        for (int rowIndex = 0; rowIndex < limit; rowIndex += rowsPerPage) {
            copyRows(
                    ADDRESS_SPACE.asSlice(segment.getRowAddress(rowIndex)),
                    store.getFormat().rowBytes(),
                    output.asSlice((long) rowIndex * rowBytes),
                    rowBytes,
                    Math.min(rowsPerPage, limit - rowIndex));
        }
        FrameFormat.finishFrame(
                frame.position(frame.position() + limit * rowBytes).put(skipRecords.toByteArray()));
        return UnsafeByteOperations.unsafeWrap(frame);
    }

    /** Verifies that {@code bytes} is an intact segment that a table of {@code layout} can import. */
    public static SegmentImage parseSegment(ByteString bytes, TableLayout layout) {
        ByteBuffer input = bytes.asReadOnlyByteBuffer().slice();
        SEGMENT.openFrame(input);
        if (input.remaining() < HEADER_BYTES) {
            throw SEGMENT.createFailure("its %d bytes end within the header", bytes.size());
        }
        long version = input.getLong();
        SEGMENT.checkRange("version", version, Long.MAX_VALUE);
        int number = input.getShort();
        SEGMENT.checkField("segment count", input.getShort(), layout.segmentCount());
        SEGMENT.checkRange("segment number", number, layout.segmentCount() - 1);
        SEGMENT.checkField("dimension", input.getShort(), layout.dimension());
        SEGMENT.checkField("feature count", input.get(), layout.featureCount());
        RowFormat format = RowFormat.createFormat(layout.dimension(), input.get() != 0);
        if (layout.hasOptimizerState() && !format.hasOptimizerState()) {
            throw SEGMENT.createFailure("segment %d has no optimizer state, which a trainer requires", number);
        }
        int limit = input.getInt();
        SEGMENT.checkRange("row count", limit, input.remaining() / format.rowBytes());
        int rowsEnd = input.position() + limit * format.rowBytes();
        SkipChanges skipRecords = StoredMessages.parseMessage(
                "table segment", SkipChanges.parser(), bytes.substring(rowsEnd, input.limit()));
        input.limit(rowsEnd);
        for (int offset = input.position() + format.featureOffset();
                offset < input.limit();
                offset += format.rowBytes()) {
            SEGMENT.checkRange("feature marker", input.get(offset), layout.featureCount());
        }
        return new SegmentImage(version, number, limit, format, MemorySegment.ofBuffer(input), skipRecords);
    }

    /** Replaces the store's copy of this segment. */
    public void restoreSegment(RowStore store) {
        store.clearSegment(number);
        int rowsPerPage = store.getLayout().rowsPerPage();
        for (int rowIndex = 0; rowIndex < rowIndexLimit; rowIndex += rowsPerPage) {
            copyRows(
                    rows.asSlice((long) rowIndex * format.rowBytes()),
                    format.rowBytes(),
                    ADDRESS_SPACE.asSlice(store.getPages().reservePage(number, rowIndex)),
                    store.getFormat().rowBytes(),
                    Math.min(rowsPerPage, rowIndexLimit - rowIndex));
        }
        store.indexImportedRows(number, rowIndexLimit);
    }

    /** Copies rows; a shorter target row omits the optimizer fields. */
    private static void copyRows(
            MemorySegment source, long sourceRowBytes, MemorySegment target, long targetRowBytes, int rowCount) {
        if (sourceRowBytes == targetRowBytes) {
            MemorySegment.copy(source, 0, target, 0, rowCount * targetRowBytes);
            return;
        }
        for (int index = 0; index < rowCount; index++) {
            MemorySegment.copy(source, index * sourceRowBytes, target, index * targetRowBytes, targetRowBytes);
        }
    }
}
