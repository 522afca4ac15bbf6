package dev.tuvalu.simulation.history;

import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.skip.DemotionStore;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The demotions of one shard's users at every version, read from its steps without the production decoder. */
final class DemotionHistory {
    private final Map<Long, NavigableMap<Long, long[]>> demotionsByUserHash = new HashMap<>();

    void addStep(Step step) {
        LongBuffer words = step.getSkips()
                .getDemotions()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
        while (words.hasRemaining()) {
            long userHash = words.get();
            var tags = new long[(int) words.get()];
            words.get(tags);
            demotionsByUserHash.computeIfAbsent(userHash, _ -> new TreeMap<>()).put(step.getVersion(), tags);
        }
    }

    long[] getDemotions(long userHash, long version) {
        Map.Entry<Long, long[]> entry = demotionsByUserHash
                .getOrDefault(userHash, Collections.emptyNavigableMap())
                .floorEntry(version);
        return entry == null ? DemotionStore.NO_DEMOTIONS : entry.getValue();
    }
}
