package dev.tuvalu.bench.report;

/**
 * What one generator measured.
 *
 * @param lateness the delay from each operation's due time to its start
 * @param predictions in the encoding of {@link PredictionLog}
 */
public record Measurements(
        int healthyReplicaCount,
        LatencySeries acknowledgements,
        LatencySeries freshness,
        LatencySeries scores,
        LatencySeries lateness,
        String predictions,
        double residentCandidateShare) {}
