package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.Column;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values of one event, candidate or scoring request, by feature. A feature that is not set has no IDs. */
public final class FeatureValues {
    private final Map<String, Column> columns = new LinkedHashMap<>();

    /** Sets a single ID, or the IDs of a list feature. */
    @CanIgnoreReturnValue
    public FeatureValues setIds(String feature, long... ids) {
        columns.put(
                feature,
                Column.newBuilder()
                        .setFeature(feature)
                        .addAllIds(Longs.asList(ids))
                        .build());
        return this;
    }

    /** Like {@link #setIds}, for a feature with {@code id_type = string}. */
    @CanIgnoreReturnValue
    public FeatureValues setStringIds(String feature, String... ids) {
        for (String id : ids) {
            StringIds.findProblem(id).ifPresent(problem -> {
                throw new IllegalArgumentException("An ID of " + feature + " " + problem);
            });
        }
        columns.put(
                feature,
                Column.newBuilder()
                        .setFeature(feature)
                        .addAllStringIds(List.of(ids))
                        .build());
        return this;
    }

    /** Sets the value of a feature with {@code type = number}, which must be finite. */
    @CanIgnoreReturnValue
    public FeatureValues setNumber(String feature, double number) {
        checkArgument(Double.isFinite(number), "%s is %s; expected a finite number", feature, number);
        columns.put(
                feature,
                Column.newBuilder().setFeature(feature).addNumbers(number).build());
        return this;
    }

    /** Returns an empty column for a feature that is not set. */
    Column getColumn(String feature) {
        return columns.getOrDefault(feature, Column.getDefaultInstance());
    }

    Set<String> getFeatures() {
        return columns.keySet();
    }
}
