package dev.tuvalu.ingest.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Fingerprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FingerprintSetTest {
    /** The masks leave all bits, one segment with one home slot, or only equal low halves. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0xFF00, 0})
    void matchesHashMapUnderInsertionExpiryAndReloading(long lowMask) {
        var random = new SplittableRandom(1);
        var keys = new ArrayList<Fingerprint>();
        keys.add(new Fingerprint(0, 0));
        while (keys.size() < (lowMask == -1 ? 50_000 : 500)) {
            keys.add(new Fingerprint(random.nextLong(1000), random.nextLong() & lowMask));
        }
        var set = new FingerprintSet();
        var expectedSeconds = new HashMap<Fingerprint, Integer>();

        for (int second = 1; second <= 40; second++) {
            int oldestSecond = second - 5;
            set.expireBefore(oldestSecond);
            expectedSeconds.values().removeIf(addedSecond -> addedSecond < oldestSecond);
            for (int count = 0; count < keys.size() / 10; count++) {
                Fingerprint key = keys.get(random.nextInt(keys.size()));
                set.add(key.high(), key.low(), second);
                expectedSeconds.put(key, second);
            }
            FingerprintSet current = second % 13 == 0 ? reloadSet(set) : set;
            assertThat(keys)
                    .allMatch(key -> current.contains(key.high(), key.low()) == expectedSeconds.containsKey(key));
            set = current;
        }
    }

    private static FingerprintSet reloadSet(FingerprintSet source) {
        var copy = new FingerprintSet();
        for (int segment = 0; segment < FingerprintSet.SEGMENT_COUNT; segment++) {
            copy.loadSegment(segment, source.encodeSegment(segment));
        }
        return copy;
    }
}
