package dev.tuvalu.model.dense;

import dev.tuvalu.core.data.Schema;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The position of each feature among the model's inputs. Request-side features come first, so that a scoring request
 * computes their part of the logit once; within a side, positions follow the feature IDs.
 */
public final class InputOrder {
    private final int[] features;
    private final int[] positions;
    private final int requestFeatureCount;

    public InputOrder(Schema schema) {
        features = IntStream.range(0, schema.getFeatureCount())
                .boxed()
                .sorted(Comparator.comparing(
                        feature -> schema.getFeature(feature).side()))
                .mapToInt(Integer::intValue)
                .toArray();
        positions = new int[features.length];
        for (int position = 0; position < features.length; position++) {
            positions[features[position]] = position;
        }
        requestFeatureCount = (int) schema.features().stream()
                .filter(feature -> feature.side() == Schema.Side.REQUEST)
                .count();
    }

    public int getFeature(int position) {
        return features[position];
    }

    public int getPosition(int feature) {
        return positions[feature];
    }

    /** Returns the number of request-side features, which is also the first candidate-side position. */
    public int getRequestFeatureCount() {
        return requestFeatureCount;
    }

    boolean isSameSide(int position, int otherPosition) {
        return (position < requestFeatureCount) == (otherPosition < requestFeatureCount);
    }
}
