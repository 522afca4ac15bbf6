package dev.tuvalu.model.skip;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.SwipeClassifier;
import dev.tuvalu.core.data.SwipeKind;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.table.skip.SwipeEntry;
import dev.tuvalu.table.skip.SwipeList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Lists the swipes of a worker's batch by the shards of their users. */
public final class SwipeCollector {
    private final SkipFeatures features;
    private final SwipeClassifier classifier;
    private final SwipeList[] swipesByShard;
    private final long[] tags;

    /** The candidate's features. A model without objectives has no late events, and saves the memory of fingerprints. */
    private final int[] fingerprintFeatures;

    public SwipeCollector(Schema schema, ModelSettings settings) {
        features = new SkipFeatures(schema, settings);
        classifier = new SwipeClassifier(schema, settings.skipThresholds());
        swipesByShard = new SwipeList[schema.shardCount()];
        Arrays.setAll(swipesByShard, _ -> new SwipeList());
        fingerprintFeatures = IntStream.range(0, schema.objectives().isEmpty() ? 0 : schema.getFeatureCount())
                .filter(feature -> schema.getFeature(feature).side() == Schema.Side.CANDIDATE)
                .toArray();
        tags = new long[schema.getMaxIdsPerEvent()];
    }

    /** Replaces the swipes by those of a batch. */
    public void collectSwipes(KeyBatch keys, RowIndexes rowIndexes, EventLabels labels) {
        for (SwipeList swipes : swipesByShard) {
            swipes.clear();
        }
        for (int event = 0; event < labels.getSize(); event++) {
            int user = features.findUser(rowIndexes, event);
            SwipeKind kind = classifier.classifyEvent(labels, event);
            if (user >= 0 && kind != SwipeKind.NO_SWIPE) {
                int tagCount = kind == SwipeKind.OTHER_SWIPE ? 0 : computeTags(keys, rowIndexes, user, event);
                // No label overrides the flag, so neither does a late one.
                int fingerprint = fingerprintFeatures.length == 0
                                || (kind == SwipeKind.SKIP && labels.getSkipFlag(event, /* defaultValue= */ false))
                        ? SwipeList.NO_FINGERPRINT
                        : computeFingerprint(keys, rowIndexes, event);
                swipesByShard[keys.getShard(user, swipesByShard.length)].addSwipe(
                        keys.getHash(user), labels.getAppendTime(event), kind, tags, tagCount, fingerprint);
            }
        }
    }

    public SwipeList getSwipes(int shard) {
        return swipesByShard[shard];
    }

    /** The order of a list has no effect. */
    private int computeFingerprint(KeyBatch keys, RowIndexes rowIndexes, int event) {
        long hash = 0;
        for (int feature : fingerprintFeatures) {
            int end = rowIndexes.getStart(feature, event + 1);
            for (int offset = rowIndexes.getStart(feature, event); offset < end; offset++) {
                hash += keys.getHash(rowIndexes.getIndexes()[offset]);
            }
        }
        return SwipeList.computeFingerprint(hash);
    }

    /** Writes the lowest distinct tags of an event's categories, so that a list's order has no effect, and returns their number. */
    private int computeTags(KeyBatch keys, RowIndexes rowIndexes, int user, int event) {
        int start = features.getCategoryStart(rowIndexes, event);
        int count = features.getCategoryStart(rowIndexes, event + 1) - start;
        for (int index = 0; index < count; index++) {
            tags[index] = features.computeTag(keys, user, rowIndexes.getIndexes()[start + index]);
        }
        if (count <= 1) {
            return count;
        }
        Arrays.sort(tags, 0, count);
        int distinctCount = 1;
        for (int index = 1; index < count && distinctCount < SwipeEntry.MAX_CATEGORIES; index++) {
            if (tags[index] != tags[distinctCount - 1]) {
                tags[distinctCount++] = tags[index];
            }
        }
        return distinctCount;
    }
}
