package dev.tuvalu.ingest.deduplication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.FingerprintPages;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An exact set of 128-bit fingerprints in primitive arrays, each with the positive second at which it was added.
 *
 * <p>The set is split into segments with linear probing. Expiry only moves a threshold: an expired fingerprint occupies
 * its slot until the segment is full and is rebuilt. So no operation touches more than one segment.
 */
public final class FingerprintSet {
    public static final int SEGMENT_COUNT = 256;
    static final int RECORD_BYTES = FingerprintPages.RECORD_BYTES;

    private static final int EMPTY_SLOT = 0;
    private static final int MIN_SLOT_COUNT = 8;
    private static final double MAX_LOAD = 0.88;
    private static final double REBUILT_LOAD = 0.75;

    /** The most heap per unexpired fingerprint, at the set's largest size. */
    public static final int HEAP_BYTES = (int) Math.ceil(RECORD_BYTES / REBUILT_LOAD);

    private static final class Segment {
        // Separate arrays, because ZGC rounds an object above 4 MiB up to a multiple of 2 MiB.
        final long[] highs;
        final long[] lows;
        final int[] seconds;
        int occupiedCount;

        Segment(int fingerprintCount) {
            seconds = new int[MIN_SLOT_COUNT + (int) (fingerprintCount / REBUILT_LOAD)];
            highs = new long[seconds.length];
            lows = new long[seconds.length];
        }

        /** Returns the slot of the fingerprint, or the empty slot at which it would be inserted. */
        int findSlot(long high, long low) {
            int slot = (int) (((low >>> 32) * seconds.length) >>> 32);
            while (seconds[slot] != EMPTY_SLOT && (lows[slot] != low || highs[slot] != high)) {
                slot = slot + 1 == seconds.length ? 0 : slot + 1;
            }
            return slot;
        }

        void put(long high, long low, int second) {
            int slot = findSlot(high, low);
            if (seconds[slot] == EMPTY_SLOT) {
                occupiedCount++;
            }
            highs[slot] = high;
            lows[slot] = low;
            seconds[slot] = second;
        }
    }

    private final Segment[] segments = new Segment[SEGMENT_COUNT];
    private int oldestSecond = EMPTY_SLOT + 1;
    private int lastLoadedSecond;

    FingerprintSet() {
        Arrays.setAll(segments, _ -> new Segment(0));
    }

    public boolean contains(long high, long low) {
        return getSecond(high, low) >= oldestSecond;
    }

    /** Returns an expired second for a fingerprint that the set does not contain. */
    int getSecond(long high, long low) {
        Segment segment = segments[selectSegment(low)];
        return segment.seconds[segment.findSlot(high, low)];
    }

    /** Adds a fingerprint, or replaces its second. */
    void add(long high, long low, int second) {
        int index = selectSegment(low);
        if (segments[index].occupiedCount + 1 >= segments[index].seconds.length * MAX_LOAD) {
            segments[index] = rebuildSegment(segments[index]);
        }
        segments[index].put(high, low, second);
    }

    boolean isExpired(int second) {
        return second < oldestSecond;
    }

    void expireBefore(int second) {
        oldestSecond = Math.max(oldestSecond, second);
    }

    /** Returns the unexpired records of one segment, as {@code FingerprintChunk} specifies them. */
    ByteString encodeSegment(int index) {
        Segment segment = segments[index];
        var records = ByteBuffer.allocate(segment.occupiedCount * RECORD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int slot = 0; slot < segment.seconds.length; slot++) {
            if (segment.seconds[slot] >= oldestSecond) {
                records.putLong(segment.highs[slot]).putLong(segment.lows[slot]).putInt(segment.seconds[slot]);
            }
        }
        return UnsafeByteOperations.unsafeWrap(records.array(), 0, records.position());
    }

    /**
     * Replaces one segment. The records are in slot order, which would form one long probe chain in a growing table.
     */
    public void loadSegment(int index, ByteString encoded) {
        var segment = new Segment(encoded.size() / RECORD_BYTES);
        FingerprintRecords.visitRecords(encoded, (high, low, second) -> {
            segment.put(high, low, second);
            lastLoadedSecond = Math.max(lastLoadedSecond, second);
        });
        segments[index] = segment;
    }

    int getLastLoadedSecond() {
        return lastLoadedSecond;
    }

    /** Uses the low half, because the high half of a routing hash is not uniform within one partition. */
    private static int selectSegment(long low) {
        return (int) low & (SEGMENT_COUNT - 1);
    }

    private Segment rebuildSegment(Segment segment) {
        int liveCount = 0;
        for (int second : segment.seconds) {
            liveCount += second >= oldestSecond ? 1 : 0;
        }
        var rebuilt = new Segment(liveCount);
        for (int slot = 0; slot < segment.seconds.length; slot++) {
            if (segment.seconds[slot] >= oldestSecond) {
                rebuilt.put(segment.highs[slot], segment.lows[slot], segment.seconds[slot]);
            }
        }
        return rebuilt;
    }
}
