package dev.tuvalu.workload;

import com.google.common.base.CaseFormat;

/**
 * The composition of the event stream.
 *
 * @param viralShare the fraction of events that are on the viral clip
 * @param newIdShare the fraction of events that introduce a user or a clip
 * @param uniformShare with {@link Popularity#ACTIVE_SET}, the fraction of IDs that are uniform over all rows
 */
public record TrafficMix(Popularity popularity, double viralShare, double newIdShare, double uniformShare) {
    /** At 2M events/s: 50,000 events/s on the viral clip and 8,333 new IDs/s. */
    public static final TrafficMix PEAK = new TrafficMix(Popularity.ZIPF, 50_000 / 2e6, 8_333 / 2e6);

    /** The distribution of events and candidates over clips. */
    public enum Popularity {
        ZIPF,
        UNIFORM,
        /** Zipf, but the popular clips and the viral clip are replaced every 10 seconds. */
        SHIFTING,
        /** Zipf over an active tenth of the users, clips and authors. */
        ACTIVE_SET;

        /** Returns the value of {@code --popularity}. */
        @Override
        public String toString() {
            return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
        }
    }

    public TrafficMix(Popularity popularity, double viralShare, double newIdShare) {
        this(popularity, viralShare, newIdShare, 0);
    }

    public TrafficMix {
        if (!(uniformShare >= 0 && uniformShare <= 1)) {
            throw new IllegalArgumentException("uniformShare is %s; expected 0 to 1".formatted(uniformShare));
        }
        if (!(viralShare >= 0 && newIdShare >= 0 && viralShare + newIdShare <= 1)) {
            throw new IllegalArgumentException(
                    "viralShare=%s and newIdShare=%s; expected non-negative fractions whose sum is at most 1"
                            .formatted(viralShare, newIdShare));
        }
    }
}
