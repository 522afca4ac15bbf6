package dev.tuvalu.cli.evaluate;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the integer ID features that look like quantities. Such a feature has many distinct values, and either the name of a
 * quantity or a label that depends on the value's magnitude. Only the first event of each value counts, so that a few
 * frequent IDs cannot cause that dependence.
 */
final class QuantityDetector {
    private static final int MIN_DISTINCT_COUNT = 100;
    private static final int MAX_DISTINCT_COUNT = 10_000;

    /** The least fraction of the label's variance that the magnitude explains, beyond chance. */
    private static final double MIN_EXPLAINED_FRACTION = 0.03;

    private static final double CHANCE_STANDARD_DEVIATIONS = 8;
    private static final Pattern QUANTITY_NAME = Pattern.compile(
            "(.*_)?(ms|s|secs?|seconds|minutes|hours|days|count|duration|age|length|size|price|amount)|num_.*");

    /** The labels of one feature's distinct values, by the values' bit length. */
    private static final class Sample {
        final Set<Long> values = new HashSet<>();
        final int[] counts = new int[Long.SIZE + 1];
        final double[] labelSums = new double[Long.SIZE + 1];
        double labelSum;
        double squaredLabelSum;

        void addValue(long value, double label) {
            if (values.size() < MAX_DISTINCT_COUNT && values.add(value)) {
                int bitLength = Long.SIZE - Long.numberOfLeadingZeros(value);
                counts[bitLength]++;
                labelSums[bitLength] += label;
                labelSum += label;
                squaredLabelSum += label * label;
            }
        }

        /** A one-way analysis of variance. Without a dependence, its statistic has a chi-squared distribution. */
        boolean dependsOnMagnitude() {
            double mean = labelSum / values.size();
            double variance = squaredLabelSum / values.size() - mean * mean;
            double statistic = 0;
            int groupCount = 0;
            for (int group = 0; group < counts.length; group++) {
                if (counts[group] > 0) {
                    statistic += counts[group] * Math.pow(labelSums[group] / counts[group] - mean, 2) / variance;
                    groupCount++;
                }
            }
            double chanceLimit = groupCount + CHANCE_STANDARD_DEVIATIONS * Math.sqrt(2.0 * groupCount);
            return statistic > chanceLimit + MIN_EXPLAINED_FRACTION * values.size();
        }
    }

    private final Schema schema;
    private final List<Sample> samples;

    QuantityDetector(Schema schema) {
        this.schema = schema;
        samples = schema.features().stream().map(_ -> new Sample()).toList();
    }

    /** Counts the last event of {@code batch}, if it has a label of the first objective. */
    void addLastEvent(EventBatch batch) {
        int event = batch.getSize() - 1;
        if (!batch.getEventLabels().hasLabel(event, 0)) {
            return;
        }
        for (int feature = 0; feature < samples.size(); feature++) {
            Schema.Feature definition = schema.getFeature(feature);
            int start = batch.getIdStart(feature, event);
            if (definition.idType() == Schema.IdType.INTEGER
                    && !definition.isList()
                    && batch.getIdStart(feature, event + 1) > start) {
                samples.get(feature)
                        .addValue(
                                batch.getColumn(feature)[start],
                                batch.getEventLabels().getLabel(event, 0));
            }
        }
    }

    List<String> listNotices() {
        var notices = new ArrayList<String>();
        for (int feature = 0; feature < samples.size(); feature++) {
            String name = schema.getFeature(feature).name();
            Sample sample = samples.get(feature);
            if (sample.values.size() >= MIN_DISTINCT_COUNT
                    && (QUANTITY_NAME.matcher(name).matches() || sample.dependsOnMagnitude())) {
                notices.add(
                        "%s looks like a quantity, but each of its values is learned as a separate ID; features.%s.type = number reads it as a number"
                                .formatted(name, name));
            }
        }
        return notices;
    }
}
