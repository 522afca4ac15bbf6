package dev.tuvalu.ingest.deduplication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads and maps the records of a {@code FingerprintChunk} or a {@code FingerprintPage}, whose time is a second or an age. */
final class FingerprintRecords {
    /** The result of a {@link TimeMapper} that omits the record. */
    static final int OMITTED = -1;

    interface Visitor {
        void visitRecord(long high, long low, int time);
    }

    interface TimeMapper {
        int mapTime(long high, long low, int time);
    }

    private FingerprintRecords() {}

    static void visitRecords(ByteString encoded, Visitor visitor) {
        ByteBuffer records = encoded.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        while (records.hasRemaining()) {
            visitor.visitRecord(records.getLong(), records.getLong(), records.getInt());
        }
    }

    static ByteString mapRecords(ByteString encoded, TimeMapper mapper) {
        var bytes = new byte[encoded.size()];
        ByteBuffer mapped = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        visitRecords(encoded, (high, low, time) -> {
            int mappedTime = mapper.mapTime(high, low, time);
            if (mappedTime != OMITTED) {
                mapped.putLong(high).putLong(low).putInt(mappedTime);
            }
        });
        return UnsafeByteOperations.unsafeWrap(bytes, 0, mapped.position());
    }
}
