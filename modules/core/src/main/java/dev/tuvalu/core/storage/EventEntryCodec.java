package dev.tuvalu.core.storage;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.proto.EventEntry;
import dev.tuvalu.core.proto.LegacyEventEntry;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.List;

/** Encodes and decodes the entries of an event log, which {@code events.proto} specifies. */
public final class EventEntryCodec {
    private static final String FORMAT = "event log entry";
    private static final int FORMAT_VERSION = 8;

    private EventEntryCodec() {}

    public static ByteString encodeEntry(List<StoredBatch> batches) {
        return EventEntry.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllBatches(batches)
                .build()
                .toByteString();
    }

    public static List<StoredBatch> decodeEntry(ByteString bytes) {
        EventEntry entry = StoredMessages.parseMessage(FORMAT, EventEntry.parser(), bytes);
        StoredMessages.checkVersion(FORMAT, entry.getFormatVersion(), 1, FORMAT_VERSION);
        return entry.getFormatVersion() > LegacyEventEntries.LAST_FORMAT_VERSION
                ? entry.getBatchesList()
                : LegacyEventEntries.convertEntry(
                        StoredMessages.parseMessage(FORMAT, LegacyEventEntry.parser(), bytes));
    }

    public static RowOperation decodeOperation(ByteString bytes) {
        return StoredMessages.parseMessage("row operation", RowOperation.parser(), bytes);
    }
}
