package dev.tuvalu.storage.disk;

import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files of one message each: a big-endian int32 format version, the message's int32 CRC-32C, and the message. */
public final class MessageFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(MessageFiles.class);
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private MessageFiles() {}

    /** Durably and atomically replaces {@code file}. */
    public static void writeMessage(Path file, MessageLite message) throws IOException {
        byte[] body = message.toByteArray();
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(FORMAT_VERSION)
                .putInt(Hashing.crc32c().hashBytes(body).asInt())
                .put(body);
        DurableFiles.replaceFile(file, temporary -> Files.write(temporary, content.array()));
    }

    /** Returns empty if {@code file} is absent, corrupt or of another version. */
    public static <T> Optional<T> readMessage(Path file, Parser<T> parser) throws IOException {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        if (content.remaining() < HEADER_BYTES
                || content.getInt() != FORMAT_VERSION
                || content.getInt()
                        != Hashing.crc32c().hashBytes(content.slice()).asInt()) {
            LOGGER.warn("Ignoring {}, which is corrupt or not of format version {}", file, FORMAT_VERSION);
            return Optional.empty();
        }
        return Optional.of(parser.parseFrom(content));
    }
}
