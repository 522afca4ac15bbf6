package dev.tuvalu.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The state of a replay's first source, by which a later run recognizes an input that overlaps with it. Release 0.2.0 neither
 * writes nor reads it.
 *
 * <p>Format, big-endian: uint8 version (1), int32 hash of the replay ID, uint8 feature count, an int32 hash of each feature's
 * name, and twice a uint8 count with an int64 offset and an int64 hash per sample.
 *
 * @param uniqueRows samples of single rows that occur once in an input without timestamps
 */
record InputSummary(int replayIdHash, List<Integer> featureHashes, List<Sample> samples, List<Sample> uniqueRows) {
    private static final byte FORMAT_VERSION = 1;

    /** An unrelated input has a given row exactly once with a probability of at most 1/e. */
    private static final int MIN_SENT_UNIQUE_ROWS = 8;

    record Sample(long offset, long hash) {}

    /** Selects more samples near the start, so that an early interruption has saved several. */
    static final class Sampler {
        /** Equal rows without timestamps are common in distinct inputs, so the hash of such a sample covers this many consecutive rows. */
        private static final int UNTIMED_WINDOW_ROWS = 16;

        /** The positions of the samples after the first one, as fractions of the input. */
        private static final double[] POSITIONS = {1.0 / 4096, 1.0 / 512, 1.0 / 64, 1.0 / 8, 0.25, 0.5, 0.75};

        private static final int MAX_UNIQUE_ROWS = 16;
        private static final int MAX_CANDIDATE_ROWS = 64;
        private static final long REPEATED_ROW = -1;

        private final List<Sample> samples = new ArrayList<>();

        /** The offsets of the rows with the lowest hashes. Such a row has been here since its first occurrence. */
        private final NavigableMap<Long, Long> candidateOffsets = new TreeMap<>();

        private final long eventCount;
        private final int windowRows;
        private long windowHash;
        private long nextOffset;

        Sampler(SortedEvents.Summary input) {
            eventCount = input.eventCount();
            windowRows = input.timestampUnit() == null ? UNTIMED_WINDOW_ROWS : 1;
            nextOffset = windowRows;
        }

        /** Passes to {@code onSampleHash} each hash that a sample of this row could have. */
        void addRow(long offset, long rowHash, LongConsumer onSampleHash) {
            // Each row's hash has left the word after UNTIMED_WINDOW_ROWS shifts.
            windowHash = windowRows == 1 ? rowHash : (windowHash << (Long.SIZE / UNTIMED_WINDOW_ROWS)) + rowHash;
            if (offset == nextOffset) {
                if (samples.size() < POSITIONS.length) {
                    nextOffset = Math.max(offset + windowRows, (long) (eventCount * POSITIONS[samples.size()]));
                }
                samples.add(new Sample(offset, windowHash));
            }
            if (offset >= windowRows) {
                onSampleHash.accept(windowHash);
            }
            if (windowRows > 1) {
                onSampleHash.accept(rowHash);
                addCandidate(offset, rowHash);
            }
        }

        private void addCandidate(long offset, long rowHash) {
            if (candidateOffsets.size() < MAX_CANDIDATE_ROWS || rowHash <= candidateOffsets.lastKey()) {
                candidateOffsets.merge(rowHash, offset, (_, _) -> REPEATED_ROW);
                if (candidateOffsets.size() > MAX_CANDIDATE_ROWS) {
                    candidateOffsets.pollLastEntry();
                }
            }
        }

        List<Sample> listUniqueRows() {
            return candidateOffsets.entrySet().stream()
                    .filter(row -> row.getValue() != REPEATED_ROW)
                    .map(row -> new Sample(row.getValue(), row.getKey()))
                    .sorted(Comparator.comparingLong(Sample::offset))
                    .limit(MAX_UNIQUE_ROWS)
                    .toList();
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
            return Optional.of(new InputSummary(replayIdHash, featureHashes, readSamples(buffer), readSamples(buffer)));
        } catch (BufferUnderflowException _) {
            return Optional.empty();
        }
    }

    private static List<Sample> readSamples(ByteBuffer buffer) {
        return IntStream.range(0, Byte.toUnsignedInt(buffer.get()))
                .mapToObj(_ -> new Sample(buffer.getLong(), buffer.getLong()))
                .toList();
    }

    ByteString encodeState() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeByte(FORMAT_VERSION);
        output.writeInt(replayIdHash);
        output.writeByte(featureHashes.size());
        featureHashes.forEach(output::writeInt);
        for (List<Sample> group : List.of(samples, uniqueRows)) {
            output.writeByte(group.size());
            for (Sample sample : group) {
                output.writeLong(sample.offset());
                output.writeLong(sample.hash());
            }
        }
        return ByteString.copyFrom(output.toByteArray());
    }

    LongStream streamHashes() {
        return Stream.concat(samples.stream(), uniqueRows.stream()).mapToLong(Sample::hash);
    }

    /**
     * Returns whether another input has at least half of the samples below {@code sentOffset}, and at least one, or each such unique row
     * exactly once.
     */
    boolean overlapsInput(long sentOffset, Multiset<Long> inputHashes) {
        List<Long> sent = listSentHashes(samples, sentOffset);
        long foundCount = sent.stream().filter(inputHashes::contains).count();
        List<Long> sentRows = listSentHashes(uniqueRows, sentOffset);
        return (foundCount > 0 && 2 * foundCount >= sent.size())
                || (sentRows.size() >= MIN_SENT_UNIQUE_ROWS
                        && sentRows.stream().allMatch(hash -> inputHashes.count(hash) == 1));
    }

    private static List<Long> listSentHashes(List<Sample> samples, long sentOffset) {
        return samples.stream()
                .filter(sample -> sample.offset() < sentOffset)
                .map(Sample::hash)
                .toList();
    }
}
