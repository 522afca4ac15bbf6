package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.EventEntry;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.proto.FingerprintChunk;
import dev.tuvalu.ingest.proto.PartitionHeader;
import java.util.List;

/**
 * Encodes and decodes event log entries and checkpoint chunks, which {@code events.proto} and {@code ingest.proto}
 * specify. Decoding throws an {@code INTERNAL} {@link TuvaluException} for corrupt data or another format version.
 */
final class StoredFormats {
    private static final int FORMAT_VERSION = 1;

    private StoredFormats() {}

    static ByteString encodeEntry(List<StoredBatch> batches) {
        return EventEntry.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllBatches(batches)
                .build()
                .toByteString();
    }

    static List<StoredBatch> decodeEntry(ByteString bytes) {
        EventEntry entry = parseMessage("event log entry", EventEntry.parser(), bytes);
        checkVersion("event log entry", entry.getFormatVersion());
        return entry.getBatchesList();
    }

    static ByteString encodeHeader(FingerprintIndex fingerprints, Backlog backlog) {
        var header = PartitionHeader.newBuilder().setFormatVersion(FORMAT_VERSION);
        fingerprints.writeHeader(header);
        backlog.writeHeader(header);
        return header.build().toByteString();
    }

    static PartitionHeader decodeHeader(ByteString bytes) {
        PartitionHeader header = parseMessage("fingerprint checkpoint", PartitionHeader.parser(), bytes);
        checkVersion("fingerprint checkpoint", header.getFormatVersion());
        return header;
    }

    static List<ByteString> decodeSegments(ByteString bytes) {
        return parseMessage("fingerprint checkpoint", FingerprintChunk.parser(), bytes)
                .getSegmentsList();
    }

    private static <T> T parseMessage(String format, Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException error) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL, "Corrupt %s: sizeBytes=%d".formatted(format, bytes.size()), error);
        }
    }

    private static void checkVersion(String format, int version) {
        if (version != FORMAT_VERSION) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL,
                    "Unsupported %s: format_version=%d, expected %d".formatted(format, version, FORMAT_VERSION));
        }
    }
}
