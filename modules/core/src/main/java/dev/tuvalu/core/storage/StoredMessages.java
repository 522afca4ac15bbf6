package dev.tuvalu.core.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;

/** Parses stored protobuf messages. Each error is an {@code INTERNAL} {@link TuvaluException} that names the format. */
public final class StoredMessages {
    private StoredMessages() {}

    /** Parses bytes that a checksum has already covered; the result shares their memory. */
    public static <T> T parseMessage(String format, Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException error) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL, "Corrupt %s: sizeBytes=%d".formatted(format, bytes.size()), error);
        }
    }

    public static void checkVersion(String format, int version, int expectedVersion) {
        if (version != expectedVersion) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL,
                    "Unsupported %s: format_version=%d, expected %d".formatted(format, version, expectedVersion));
        }
    }

    /** Checks the version of a format whose reader supports {@code minVersion} to {@code maxVersion}, inclusive. */
    public static void checkVersion(String format, int version, int minVersion, int maxVersion) {
        if (version < minVersion || version > maxVersion) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL,
                    "Unsupported %s: format_version=%d, expected %d to %d"
                            .formatted(format, version, minVersion, maxVersion));
        }
    }
}
