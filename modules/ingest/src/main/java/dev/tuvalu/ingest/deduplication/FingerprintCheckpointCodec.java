package dev.tuvalu.ingest.deduplication;

import static dev.tuvalu.core.storage.StoredMessages.checkVersion;
import static dev.tuvalu.core.storage.StoredMessages.parseMessage;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.ingest.partition.CommittedState;
import dev.tuvalu.ingest.proto.FingerprintChunk;
import dev.tuvalu.ingest.proto.PartitionHeader;
import java.util.List;

/** Encodes and decodes the chunks of a fingerprint checkpoint, which {@code ingest.proto} specifies. */
public final class FingerprintCheckpointCodec {
    private static final String FORMAT = "fingerprint checkpoint";
    static final int FORMAT_VERSION = 6;

    /** The version of a header with {@code latest_append_time}, which exists only from cluster version 2. */
    private static final int TIMED_FORMAT_VERSION = 7;

    private static final int CHUNK_BYTES = 256 << 10;

    private FingerprintCheckpointCodec() {}

    public static PartitionHeader encodeHeader(CommittedState state) {
        var header = PartitionHeader.newBuilder().setFormatVersion(FORMAT_VERSION);
        state.fingerprints().writeHeader(header);
        state.sources().writeHeader(header);

        state.deletions().writeHeader(header);
        state.backlog().writeHeader(header);
        long latestAppendTime = state.latestAppendTime().get();
        if (SwipeTime.isExact(latestAppendTime)) {
            header.setFormatVersion(TIMED_FORMAT_VERSION).setLatestAppendTime(latestAppendTime);
        }
        return header.build();
    }

    /** Encodes the segments from {@code firstSegment}, until the chunk is full or the set ends. */
    public static FingerprintChunk encodeChunk(FingerprintSet set, int firstSegment) {
        var chunk = FingerprintChunk.newBuilder();
        int sizeBytes = 0;
        for (int segment = firstSegment; segment < FingerprintSet.SEGMENT_COUNT && sizeBytes < CHUNK_BYTES; segment++) {
            ByteString records = set.encodeSegment(segment);
            chunk.addSegments(records);
            sizeBytes += records.size();
        }
        return chunk.build();
    }

    public static PartitionHeader decodeHeader(ByteString bytes) {
        PartitionHeader header = parseMessage(FORMAT, PartitionHeader.parser(), bytes);
        checkVersion(FORMAT, header.getFormatVersion(), 1, TIMED_FORMAT_VERSION);
        return header.getFormatVersion() <= LegacyPartitionHeaders.LAST_FORMAT_VERSION
                ? LegacyPartitionHeaders.convertHeader(header)
                : header;
    }

    public static List<ByteString> decodeSegments(ByteString bytes) {
        return parseMessage(FORMAT, FingerprintChunk.parser(), bytes).getSegmentsList();
    }
}
