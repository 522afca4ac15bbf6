package dev.tuvalu.microbenchmarks;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** The distinct row keys of the peak load's preload, events and scoring requests. */
final class PeakKeys {
    private static final int CANDIDATE_COUNT = 200;

    private final Population population;
    private final TrafficGenerator generator;
    private final int shardCount;
    private final EventBatch events = new EventBatch(Population.FEATURES.size());
    private final Set<Long> addedHashes = new HashSet<>();

    PeakKeys(long rowCount, int shardCount) {
        this.population = new Population(rowCount, 1);
        this.generator = new TrafficGenerator(population, TrafficMix.PEAK, 2);
        this.shardCount = shardCount;
    }

    /** Passes a shard's resident keys through {@code keys}, and runs {@code commit} for each batch. Thread-safe. */
    void preloadShard(int shard, KeyBatch keys, int batchSize, Runnable commit) {
        for (long index = 0; index < population.getPreloadEventCount(); index++) {
            for (int feature = 0; feature < Population.FEATURES.size(); feature++) {
                if (index < population.getCount(feature)
                        && selectShard(feature, population.getId(feature, index)) == shard) {
                    keys.add(feature, population.getId(feature, index));
                }
            }
            if (keys.getSize() >= batchSize) {
                commit.run();
                keys.clear();
            }
        }
        commit.run();
    }

    /** Replaces the contents of {@code keysByShard} by the keys of the next events. */
    void drawEventKeys(int eventCount, KeyBatch[] keysByShard) {
        Arrays.stream(keysByShard).forEach(KeyBatch::clear);
        addedHashes.clear();
        events.clear();
        generator.addEvents(events, eventCount);
        for (int feature = 0; feature < Population.FEATURES.size(); feature++) {
            for (int event = 0; event < eventCount; event++) {
                long id = events.getColumn(feature)[event];
                addDistinctKey(keysByShard[selectShard(feature, id)], feature, id);
            }
        }
    }

    KeyBatch drawRequestKeys() {
        var columns = new long[Population.FEATURES.size()][CANDIDATE_COUNT];
        columns[Population.USER] = new long[] {generator.selectUserId()};
        generator.fillCandidates(columns[Population.CLIP], columns[Population.AUTHOR], columns[Population.CATEGORY]);
        var keys = new KeyBatch();
        addedHashes.clear();
        for (int feature = 0; feature < columns.length; feature++) {
            for (long id : columns[feature]) {
                addDistinctKey(keys, feature, id);
            }
        }
        return keys;
    }

    private void addDistinctKey(KeyBatch keys, int feature, long id) {
        if (addedHashes.add(KeyBatch.hashKey(feature, id))) {
            keys.add(feature, id);
        }
    }

    private int selectShard(int feature, long id) {
        return KeyBatch.selectShard(KeyBatch.hashKey(feature, id), shardCount);
    }
}
