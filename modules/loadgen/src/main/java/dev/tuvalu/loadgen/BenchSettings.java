package dev.tuvalu.loadgen;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.core.data.Ranges.checkRange;

import com.google.common.hash.Hashing;
import dev.tuvalu.api.Limits;
import dev.tuvalu.loadgen.audit.AuditSample;
import dev.tuvalu.loadgen.load.BenchSchema;
import dev.tuvalu.loadgen.load.RequestFactory;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficMix;
import java.util.List;
import java.util.Map;

/**
 * The parameters of one run, which are equal on all of its generators. Rates are per second and for the whole run.
 *
 * @param runId names the run's batches and rendezvous; never reused on one cluster
 * @param seed selects the population's IDs and preferences
 * @param freshnessRate the rate of batches whose freshness is measured
 * @param aucRate the rate of events that are scored before they are sent
 * @param failover whether scoring uses the routing client, instead of calling each replica in turn
 * @param faultedNodes the nodes that the test faults, which therefore do not count as healthy
 * @param expiringFeatures the features whose TTL is shorter than the run, and whose counts therefore cannot be audited
 * @param scoreUniformShares by the second of the load at which it begins, the uniform share of the scoring requests
 */
public record BenchSettings(
        String runId,
        int generatorCount,
        BenchSchema schema,
        long rows,
        long seed,
        int warmupSeconds,
        int seconds,
        long eventRate,
        int batchSize,
        TrafficMix mix,
        long scoreRate,
        int candidates,
        int freshnessRate,
        int aucRate,
        boolean failover,
        List<String> faultedNodes,
        List<String> expiringFeatures,
        Map<Long, Double> scoreUniformShares) {
    private static final int MAX_SECONDS = 86_400;
    private static final long MAX_RATE = 100_000_000;

    public BenchSettings {
        checkRange("--generator-count", generatorCount, 1, 1_000);
        checkRange("--rows", rows, Population.MIN_ROW_COUNT, 1L << 40);
        checkRange("--warmup-seconds", warmupSeconds, 0, MAX_SECONDS);
        checkRange("--seconds", seconds, 1, MAX_SECONDS);
        checkRange("--event-rate", eventRate, 0, MAX_RATE);
        checkRange("--batch-size", batchSize, 1, Limits.MAX_EVENTS);
        checkRange("--score-rate", scoreRate, 0, MAX_RATE);
        checkRange("--candidates", candidates, 1, Limits.MAX_CANDIDATES);
        checkRange("--freshness-rate", freshnessRate, 0, MAX_RATE);
        checkRange("--auc-rate", aucRate, 0, MAX_RATE);
        checkRange("The length of --run-id", runId.length(), 1, Limits.MAX_BATCH_ID_LENGTH / 2);
        checkArgument(
                scoreUniformShares.values().stream().allMatch(share -> share >= 0 && share <= 1),
                "--score-uniform-shares is %s; expected fractions from 0 to 1",
                scoreUniformShares);
        checkArgument(
                Population.FEATURES.containsAll(expiringFeatures),
                "--expiring is %s; expected names from %s",
                expiringFeatures,
                Population.FEATURES);
    }

    public Population createPopulation() {
        return new Population(rows, seed);
    }

    /** Returns a factory for one thread, whose events name no clip but their own. */
    public RequestFactory createPlainFactory(String streamName) {
        return schema.createFactory(createPopulation(), createSeed(streamName), /* hasHistories= */ false);
    }

    public AuditSample createAuditSample() {
        return new AuditSample(createPopulation(), mix, warmupSeconds + seconds);
    }

    /** Returns a seed that differs between runs and between the named random streams of one run. */
    public long createSeed(String streamName) {
        return Hashing.murmur3_128()
                .hashUnencodedChars(runId + "/" + streamName)
                .asLong();
    }
}
