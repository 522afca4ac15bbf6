package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.loadgen.BenchSettings;
import dev.tuvalu.loadgen.load.BenchSchema;
import dev.tuvalu.workload.TrafficMix;
import dev.tuvalu.workload.TrafficMix.Popularity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all generators of one benchmark run share. Rates are totals over the generators. */
final class BenchOptions {
    private static final double DEFAULT_UNIFORM_SHARE = 0.005;

    @Option(
            names = "--schema",
            paramLabel = "NAME",
            description = "default, or production: 16 features and five objectives.")
    private BenchSchema schema = BenchSchema.DEFAULT;

    @Option(names = "--rows", paramLabel = "N", description = "Users, clips and authors to preload.")
    private long rows = 1_000_000;

    @Option(names = "--event-rate", paramLabel = "N", description = "Events per second.")
    private long eventRate = 50_000;

    @Option(names = "--score-rate", paramLabel = "N", description = "Scoring requests per second.")
    private long scoreRate = 1_000;

    @Option(names = "--seconds", paramLabel = "N", description = "The length of the timed interval.")
    private int seconds = 30;

    @Option(names = "--warmup-seconds", paramLabel = "N", description = "Unmeasured load before the timed interval.")
    private int warmupSeconds = 15;

    @Option(names = "--batch-size", paramLabel = "N", description = "Events per batch.")
    private int batchSize = 500;

    @Option(names = "--candidates", paramLabel = "N", description = "Candidates per scoring request.")
    private int candidates = 200;

    @Option(names = "--popularity", paramLabel = "NAME", description = "zipf, uniform, shifting or active-set.")
    private Popularity popularity = Popularity.ZIPF;

    @Option(
            names = "--uniform-share",
            paramLabel = "F",
            description = "With active-set: the fraction of IDs that are uniform over all rows. Without it: "
                    + DEFAULT_UNIFORM_SHARE + ".")
    private @Nullable Double uniformShare;

    @Option(
            names = "--score-uniform-shares",
            split = ",",
            paramLabel = "SECOND=F",
            description = "Changes that fraction for scoring requests, from a second after the start of the warm-up.")
    private Map<Long, Double> scoreUniformShares = new TreeMap<>();

    @Option(
            names = "--viral-rate",
            paramLabel = "N",
            description = "Events per second on the viral clip. Without it: 1/40 of the event rate.")
    private @Nullable Long viralRate;

    @Option(
            names = "--new-id-rate",
            paramLabel = "N",
            description = "New users and clips per second. Without it: 1/240 of the event rate.")
    private @Nullable Long newIdRate;

    @Option(
            names = "--freshness-rate",
            paramLabel = "N",
            description = "Batches per second whose freshness is measured.")
    private int freshnessRate = 100;

    @Option(
            names = "--auc-rate",
            paramLabel = "N",
            description = "Events per second that are scored before being sent.")
    private int aucRate = 500;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the IDs and their latent preferences.")
    private long seed = 1;

    @Option(
            names = "--failover",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Scores through the routing client. Otherwise each replica is called in turn, once.")
    private boolean failover;

    @Option(
            names = "--faulted",
            paramLabel = "NODE",
            split = ",",
            description = "A node that the test will fault, and that therefore does not count as healthy; repeatable.")
    private List<String> faultedNodes = new ArrayList<>();

    @Option(
            names = "--expiring",
            paramLabel = "FEATURE",
            split = ",",
            description = "A feature whose rows expire during the run, so that its counts may be lower; repeatable.")
    private List<String> expiringFeatures = new ArrayList<>();

    @Option(names = "--generator-count", paramLabel = "N", description = "The number of processes that share the load.")
    private int generatorCount = 1;

    @Option(names = "--run-id", paramLabel = "ID", description = "A new name that all generators of this run share.")
    private @Nullable String runId;

    BenchSettings createSettings() {
        checkArgument(
                runId != null || generatorCount == 1,
                "--generator-count is %s, which requires --run-id",
                generatorCount);
        checkArgument(
                (uniformShare == null && scoreUniformShares.isEmpty()) || popularity == Popularity.ACTIVE_SET,
                "--popularity is %s, but --uniform-share and --score-uniform-shares require active-set",
                popularity);
        var mix = new TrafficMix(
                popularity,
                computeShare("--viral-rate", viralRate, TrafficMix.PEAK.viralShare()),
                computeShare("--new-id-rate", newIdRate, TrafficMix.PEAK.newIdShare()),
                Objects.requireNonNullElse(
                        uniformShare, popularity == Popularity.ACTIVE_SET ? DEFAULT_UNIFORM_SHARE : 0));
        return new BenchSettings(
                runId == null ? UUID.randomUUID().toString() : runId,
                generatorCount,
                schema,
                rows,
                seed,
                warmupSeconds,
                seconds,
                eventRate,
                batchSize,
                mix,
                scoreRate,
                candidates,
                freshnessRate,
                aucRate,
                failover,
                List.copyOf(faultedNodes),
                List.copyOf(expiringFeatures),
                scoreUniformShares);
    }

    private double computeShare(String option, @Nullable Long rate, double defaultShare) {
        if (rate == null) {
            return defaultShare;
        }
        checkArgument(
                rate >= 0 && rate <= eventRate, "%s is %s; expected 0 to %s, the event rate", option, rate, eventRate);
        return (double) rate / Math.max(1, eventRate);
    }
}
