package dev.tuvalu.ingest;

import static dev.tuvalu.core.storage.StoredMessages.checkVersion;
import static dev.tuvalu.core.storage.StoredMessages.parseMessage;

import com.google.protobuf.ByteString;
import dev.tuvalu.ingest.proto.FingerprintChunk;
import dev.tuvalu.ingest.proto.PartitionHeader;
import java.util.List;

/** Encodes and decodes the chunks of a fingerprint checkpoint, which {@code ingest.proto} specifies. */
final class FingerprintCheckpointCodec {
    private static final String FORMAT = "fingerprint checkpoint";
    private static final int FORMAT_VERSION = 3;

    private FingerprintCheckpointCodec() {}

    static ByteString encodeHeader(CommittedState state) {
        var header = PartitionHeader.newBuilder().setFormatVersion(FORMAT_VERSION);
        state.fingerprints().writeHeader(header);
        state.sources().writeHeader(header);
        state.backlog().writeHeader(header);
        return header.build().toByteString();
    }

    static PartitionHeader decodeHeader(ByteString bytes) {
        PartitionHeader header = parseMessage(FORMAT, PartitionHeader.parser(), bytes);
        checkVersion(FORMAT, header.getFormatVersion(), 1, FORMAT_VERSION);
        return header.getFormatVersion() == 1
                ? header.toBuilder()
                        .setLastRoutingHashSecond(FingerprintIndex.convertToSecond(header.getClockMillis()))
                        .build()
                : header;
    }

    static List<ByteString> decodeSegments(ByteString bytes) {
        return parseMessage(FORMAT, FingerprintChunk.parser(), bytes).getSegmentsList();
    }
}
