package dev.tuvalu.simulation.history;

import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.skip.DemotionStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The demotions of one shard's users at every version, read from its steps without the production decoder. */
final class DemotionHistory {
    private final Map<Long, NavigableMap<Long, long[]>> demotionsByUserHash = new HashMap<>();

    void addStep(Step step) {
        ByteBuffer bytes = step.getSkips().getDemotions().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        while (bytes.hasRemaining()) {
            long userHash = bytes.getLong();
            int count = bytes.get();
            var tags = new long[count >= 0 ? count : (count & 0x7F) | bytes.get() << 7];
            Arrays.setAll(
                    tags,
                    _ -> Integer.toUnsignedLong(bytes.getInt()) | Byte.toUnsignedLong(bytes.get()) << Integer.SIZE);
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
