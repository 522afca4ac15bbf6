package dev.tuvalu.loadgen.report;

import java.util.Map;

/**
 * What one generator measured.
 *
 * @param scoreCountsByReplica the successful scoring requests, by the replica that responded
 * @param lateness the delay from each operation's due time to its start
 * @param warmupEventCount the events that were due before the timed interval
 * @param predictions in the encoding of {@link PredictionLog}
 * @param busyCores the CPU time of the generator's process per second of the timed interval
 */
public record Measurements(
        int healthyReplicaCount,
        LatencySeries acknowledgements,
        LatencySeries freshness,
        FanOutRecorder.Series fanOut,
        LatencySeries nextSwipe,
        LatencySeries scores,
        Map<String, Long> scoreCountsByReplica,
        LatencySeries lateness,
        long warmupEventCount,
        String predictions,
        double residentCandidateShare,
        double busyCores) {}
