package dev.tuvalu.workload;

/**
 * The composition of the event stream.
 *
 * @param viralShare the fraction of events that are on the viral clip
 * @param newIdShare the fraction of events that introduce a user or a clip
 */
public record TrafficMix(Popularity popularity, double viralShare, double newIdShare) {
    /** At 2M events/s: 50,000 events/s on the viral clip and 8,333 new IDs/s. */
    public static final TrafficMix PEAK = new TrafficMix(Popularity.ZIPF, 50_000 / 2e6, 8_333 / 2e6);

    /** The distribution of events and candidates over clips. */
    public enum Popularity {
        ZIPF,
        UNIFORM,
        /** Zipf, but the popular clips and the viral clip are replaced every 10 seconds. */
        SHIFTING
    }

    public TrafficMix {
        if (!(viralShare >= 0 && newIdShare >= 0 && viralShare + newIdShare <= 1)) {
            throw new IllegalArgumentException(
                    "viralShare=%s and newIdShare=%s; expected non-negative fractions whose sum is at most 1"
                            .formatted(viralShare, newIdShare));
        }
    }
}
