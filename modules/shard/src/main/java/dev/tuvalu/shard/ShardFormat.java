package dev.tuvalu.shard;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;

/** Parses the stored messages of {@code shard.proto} and checks their format version. */
public final class ShardFormat {
    public static final int VERSION = 1;

    private ShardFormat() {}

    public static Step parseStep(ByteString entry) {
        Step step = parseMessage(Step.parser(), entry);
        checkVersion("step", step.getFormatVersion());
        return step;
    }

    public static SegmentChunk parseChunk(ByteString bytes) {
        SegmentChunk chunk = parseMessage(SegmentChunk.parser(), bytes);
        checkVersion("checkpoint chunk", chunk.getFormatVersion());
        return chunk;
    }

    /** Parses bytes that a checksum has already covered; the result shares their memory. */
    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException error) {
            throw new IllegalStateException("Malformed stored message: sizeBytes=" + bytes.size(), error);
        }
    }

    public static void checkVersion(String kind, int formatVersion) {
        checkState(
                formatVersion == VERSION,
                "Unsupported %s: formatVersion=%s, supportedVersion=%s",
                kind,
                formatVersion,
                VERSION);
    }
}
