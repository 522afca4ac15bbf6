package dev.tuvalu.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * The state of a replay's first source, by which a later run recognizes an input that overlaps with it. Release 0.2.0 neither
 * writes nor reads it.
 *
 * <p>Format, big-endian: uint8 version (1), int32 hash of the replay ID, uint8 feature count, an int32 hash of each feature's
 * name, and until the end an int64 offset and an int64 hash per sample.
 */
record InputSummary(int replayIdHash, List<Integer> featureHashes, List<Sample> samples) {
    private static final byte FORMAT_VERSION = 1;

    record Sample(long offset, long hash) {}

    /** Selects more samples near the start, so that an early interruption has saved several. */
    static final class Sampler {
        /** Equal rows without timestamps are common in distinct inputs, so the hash of such a sample covers this many consecutive rows. */
        private static final int UNTIMED_WINDOW_ROWS = 16;

        /** The positions of the samples after the first one, as fractions of the input. */
        private static final double[] POSITIONS = {1.0 / 4096, 1.0 / 512, 1.0 / 64, 1.0 / 8, 0.25, 0.5, 0.75};

        private final List<Sample> samples = new ArrayList<>();
        private final long eventCount;
        private final int windowRows;
        private long windowHash;
        private long nextOffset;

        Sampler(SortedEvents.Summary input) {
            eventCount = input.eventCount();
            windowRows = input.timestampUnit() == null ? UNTIMED_WINDOW_ROWS : 1;
            nextOffset = windowRows;
        }

        /** Returns the hash of the window that ends with this row. */
        long addRow(long offset, long rowHash) {
            // Each row's hash has left the word after UNTIMED_WINDOW_ROWS shifts.
            windowHash = windowRows == 1 ? rowHash : (windowHash << (Long.SIZE / UNTIMED_WINDOW_ROWS)) + rowHash;
            if (offset == nextOffset) {
                if (samples.size() < POSITIONS.length) {
                    nextOffset = Math.max(offset + windowRows, (long) (eventCount * POSITIONS[samples.size()]));
                }
                samples.add(new Sample(offset, windowHash));
            }
            return windowHash;
        }

        List<Sample> listSamples() {
            return List.copyOf(samples);
        }
    }

    static int hashName(String name) {
        return Hashing.murmur3_128().hashString(name, UTF_8).asInt();
    }

    /** Returns nothing for an empty state, or one of another format. */
    static Optional<InputSummary> decodeState(ByteString state) {
        ByteBuffer buffer = state.asReadOnlyByteBuffer();
        if (state.isEmpty() || buffer.get() != FORMAT_VERSION) {
            return Optional.empty();
        }
        try {
            int replayIdHash = buffer.getInt();
            List<Integer> featureHashes = IntStream.range(0, Byte.toUnsignedInt(buffer.get()))
                    .mapToObj(_ -> buffer.getInt())
                    .toList();
            var samples = new ArrayList<Sample>();
            while (buffer.hasRemaining()) {
                samples.add(new Sample(buffer.getLong(), buffer.getLong()));
            }
            return Optional.of(new InputSummary(replayIdHash, featureHashes, samples));
        } catch (BufferUnderflowException _) {
            return Optional.empty();
        }
    }

    ByteString encodeState() {
        var buffer = ByteBuffer.allocate(
                        2 * Byte.BYTES + Integer.BYTES * (1 + featureHashes.size()) + 2 * Long.BYTES * samples.size())
                .put(FORMAT_VERSION)
                .putInt(replayIdHash)
                .put((byte) featureHashes.size());
        featureHashes.forEach(buffer::putInt);
        samples.forEach(sample -> buffer.putLong(sample.offset()).putLong(sample.hash()));
        return ByteString.copyFrom(buffer.array());
    }

    /** Returns whether another input has at least half of the samples below {@code sentOffset}, and at least one. */
    boolean overlapsInput(long sentOffset, LongPredicate hasSampleHash) {
        List<Sample> sent =
                samples.stream().filter(sample -> sample.offset() < sentOffset).toList();
        long foundCount = sent.stream()
                .filter(sample -> hasSampleHash.test(sample.hash()))
                .count();
        return foundCount > 0 && 2 * foundCount >= sent.size();
    }
}
