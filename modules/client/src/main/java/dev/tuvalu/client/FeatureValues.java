package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.Column;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values of one event, candidate or scoring request, by feature. A feature that is not set has no IDs. */
public final class FeatureValues {
    private static final long[] NO_IDS = {};
    private static final Value MISSING = new Value(NO_IDS, List.of(), Double.NaN);

    /**
     * The value of one feature, in at most one of the components. A {@link Column} for each would cost more than the rest of an event.
     *
     * @param number NaN if there is none
     */
    @SuppressWarnings("ArrayRecordComponent") // Values are never compared.
    record Value(long[] ids, List<String> stringIds, double number) {
        int countNumbers() {
            return Double.isNaN(number) ? 0 : 1;
        }

        int countIds() {
            return ids.length + stringIds.size() + countNumbers();
        }

        @CanIgnoreReturnValue
        Column.Builder addToColumn(Column.Builder column) {
            for (long id : ids) {
                column.addIds(id);
            }
            for (int index = 0; index < stringIds.size(); index++) {
                column.addStringIds(stringIds.get(index));
            }
            return Double.isNaN(number) ? column : column.addNumbers(number);
        }
    }

    private final Map<String, Value> values = new LinkedHashMap<>();

    /** Sets a single ID, or the IDs of a list feature. */
    @CanIgnoreReturnValue
    public FeatureValues setIds(String feature, long... ids) {
        values.put(feature, new Value(ids.clone(), List.of(), Double.NaN));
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
        values.put(feature, new Value(NO_IDS, List.of(ids), Double.NaN));
        return this;
    }

    /** Sets the value of a feature with {@code type = number}, which must be finite. */
    @CanIgnoreReturnValue
    public FeatureValues setNumber(String feature, double number) {
        checkArgument(Double.isFinite(number), "%s is %s; expected a finite number", feature, number);
        values.put(feature, new Value(NO_IDS, List.of(), number));
        return this;
    }

    Value getValue(String feature) {
        return values.getOrDefault(feature, MISSING);
    }

    Set<String> getFeatures() {
        return values.keySet();
    }
}
