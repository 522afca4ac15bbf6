package dev.tuvalu.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Optional;

/** Maps string IDs to the 64-bit IDs of their rows. Stored data depends on this mapping, so it must never change. */
public final class StringIds {
    private static final String SURROGATE_PROBLEM = "has an unpaired surrogate, which UTF-8 cannot encode";

    /** A new digest for each ID would cost more than the hashing. */
    private static final ThreadLocal<MessageDigest> DIGESTS = ThreadLocal.withInitial(StringIds::createDigest);

    private StringIds() {}

    /** Returns the first 8 bytes of the SHA-256 of the ID's UTF-8 bytes, little-endian. */
    public static long hashId(String id) {
        return Long.reverseBytes(Longs.fromByteArray(DIGESTS.get().digest(id.getBytes(UTF_8))));
    }

    public static List<Long> hashIds(List<String> ids) {
        return Longs.asList(ids.stream().mapToLong(StringIds::hashId).toArray());
    }

    /** Throws {@code INVALID_ARGUMENT} for a string that UTF-8 would encode like another one. */
    public static void validateEncoding(String fieldName, String value) {
        try {
            var unused = Utf8.encodedLength(value);
        } catch (IllegalArgumentException error) {
            throw ErrorMessages.createInvalidArgument(fieldName, SURROGATE_PROBLEM);
        }
    }

    /** Returns why {@code id} is invalid, as the predicate of a sentence about it. */
    public static Optional<String> findProblem(String id) {
        try {
            int byteCount = Utf8.encodedLength(id);
            return byteCount >= 1 && byteCount <= Limits.MAX_STRING_ID_BYTES
                    ? Optional.empty()
                    : Optional.of("has %d bytes; expected a string of 1 to %d"
                            .formatted(byteCount, Limits.MAX_STRING_ID_BYTES));
        } catch (IllegalArgumentException error) {
            return Optional.of(SURROGATE_PROBLEM);
        }
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException("The JDK provides no SHA-256", error);
        }
    }
}
