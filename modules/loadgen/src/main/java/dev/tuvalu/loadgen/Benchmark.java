package dev.tuvalu.loadgen;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.core.data.Ranges.checkRange;

import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.loadgen.PhaseBarrier.Phase;
import dev.tuvalu.loadgen.audit.AuditLedger;
import dev.tuvalu.loadgen.audit.AuditSample;
import dev.tuvalu.loadgen.audit.CounterReader;
import dev.tuvalu.loadgen.audit.DigestVerifier;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.loadgen.load.LoadContext;
import dev.tuvalu.loadgen.load.OpenLoop;
import dev.tuvalu.loadgen.load.Preloader;
import dev.tuvalu.loadgen.load.UsageMonitor;
import dev.tuvalu.loadgen.load.WorkloadRequests;
import dev.tuvalu.loadgen.report.Measurements;
import dev.tuvalu.loadgen.report.NodeUsage;
import dev.tuvalu.loadgen.report.PartialReport;
import dev.tuvalu.loadgen.report.TimedInterval;
import dev.tuvalu.workload.TrafficMix;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One generator's run: preload, warm-up, timed interval and audit.
 *
 * <p>Generator 0 is the auditor. It reads the cluster's event counts while no generator sends: after all have announced
 * {@code PRELOADED}, and again after all have announced {@code FINISHED}. Every event between the two readings is in
 * exactly one generator's ledger, so the counts must have grown by the sum of the ledgers.
 */
public final class Benchmark {
    /** Covers the training of a preload's backlog. */
    private static final Duration PRELOAD_TIMEOUT = Duration.ofMinutes(30);

    private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(6);

    /** Covers the loading of shards that move during the audit. */
    private static final Duration LOADING_TIMEOUT = Duration.ofMinutes(10);

    /** Lets the pacing threads start before their first operation is due. */
    private static final Duration START_DELAY = Duration.ofMillis(200);

    private final ClusterConnection connection;
    private final BenchSettings settings;
    private final int generatorIndex;
    private final Consumer<String> progress;
    private final PhaseBarrier phaseBarrier;
    private final CounterReader counterReader;
    private final AuditLedger ledger;

    public Benchmark(
            ClusterConnection connection, BenchSettings settings, int generatorIndex, Consumer<String> progress) {
        checkRange("--generator-index", generatorIndex, 0, settings.generatorCount() - 1L);
        this.connection = connection;
        this.settings = settings;
        this.generatorIndex = generatorIndex;
        this.progress = progress;
        AuditSample sample = settings.createAuditSample();
        phaseBarrier = new PhaseBarrier(connection, settings, generatorIndex);
        counterReader = new CounterReader(connection, sample);
        ledger = new AuditLedger(sample);
    }

    public PartialReport runGenerator(boolean skipPreload) {
        validateCluster();
        var preloader = new Preloader(connection, settings, generatorIndex);
        if (!skipPreload && !preloader.isLoaded()) {
            preloader.sendEvents(progress);
        }
        if (!skipPreload && settings.mix().popularity() == TrafficMix.Popularity.ACTIVE_SET) {

            phaseBarrier.announcePhase(Phase.ALLOCATED);
            phaseBarrier.waitForPhase(Phase.ALLOCATED, settings.generatorCount(), PRELOAD_TIMEOUT);
            new Visibility(connection).waitForAcknowledgedEvents(PRELOAD_TIMEOUT);
            preloader.sendActiveSet(progress);
            // A backlog would be trained, together with the next events, faster than rows are activated.
            new Visibility(connection).waitForAcknowledgedEvents(PRELOAD_TIMEOUT);
            preloader.activateRows(progress);
        }
        phaseBarrier.announcePhase(Phase.PRELOADED);
        progress.accept("Waiting until the preload of every generator is trained");
        if (generatorIndex > 0) {
            phaseBarrier.waitForPhase(Phase.STARTED, 1, PRELOAD_TIMEOUT);
            return createReport(runLoads(createLoadContext()), 0, List.of(), List.of());
        }
        phaseBarrier.waitForPhase(Phase.PRELOADED, settings.generatorCount(), PRELOAD_TIMEOUT);
        waitForHealthyReplicas();
        long[] initialCounters = counterReader.readCounters(PRELOAD_TIMEOUT);
        ledger.countBatch(phaseBarrier.announcePhase(Phase.STARTED));
        LoadContext context = createLoadContext();
        CompletableFuture<List<NodeUsage>> usage = UsageMonitor.measureUsage(connection, context.interval());
        Measurements measurements = runLoads(context);
        return createReport(
                measurements, initialCounters[AuditSample.DENSE_COUNTER], auditCluster(initialCounters), usage.join());
    }

    private void validateCluster() {
        Topology topology = connection.getTopology();
        List<String> features = topology.getFeaturesList().stream()
                .map(Topology.Feature::getName)
                .toList();
        Schema schema = settings.schema().createSchema();
        List<String> expectedFeatures =
                schema.features().stream().map(Schema.Feature::name).toList();
        checkArgument(
                features.equals(expectedFeatures)
                        && topology.getActionLabelsMap().keySet().containsAll(WorkloadRequests.ACTION_NAMES),
                "The cluster has the features %s and the actions %s; the benchmark needs %s and %s. \"tuvalu bench --schema %s --print-config\" prints its configuration",
                features,
                topology.getActionLabelsMap().keySet(),
                expectedFeatures,
                WorkloadRequests.ACTION_NAMES,
                settings.schema());
        checkArgument(
                topology.getObjectivesList().containsAll(schema.objectives()),
                "The cluster has the objectives %s; the benchmark needs %s",
                topology.getObjectivesList(),
                schema.objectives());
        checkArgument(
                !phaseBarrier.isRunIdUsed(),
                "--run-id is \"%s\", which generator %s has already used on this cluster",
                settings.runId(),
                generatorIndex);
    }

    /**
     * Returns the healthy replicas that receive requests. Every replica that the test does not fault is healthy, so one that
     * lags must not drop out of the measurement.
     */
    private List<Topology.Node> waitForHealthyReplicas() {
        return Calls.retryUntilSuccess(PRELOAD_TIMEOUT, () -> {
            List<Topology.Node> replicas = connection.getTopology().getNodesList().stream()
                    .filter(node -> node.getRole().equals("replica") && !node.getDraining())
                    .filter(node -> !settings.faultedNodes().contains(node.getName()))
                    .toList();
            Calls.checkAvailable(!replicas.isEmpty(), "No replica is alive, apart from %s", settings.faultedNodes());
            replicas.forEach(node -> Calls.checkAvailable(node.getReady(), "%s is not ready", node.getName()));
            List<Topology.Node> scorers =
                    replicas.stream().filter(Topology.Node::getScorer).toList();
            return scorers.isEmpty() ? replicas : scorers;
        });
    }

    private LoadContext createLoadContext() {
        List<Topology.Node> healthyReplicas = waitForHealthyReplicas();
        Duration delay = START_DELAY.plusSeconds(settings.warmupSeconds());
        var interval = new TimedInterval(System.nanoTime() + delay.toNanos(), settings.seconds());
        return new LoadContext(connection, settings, generatorIndex, interval, healthyReplicas);
    }

    private Measurements runLoads(LoadContext context) {
        progress.accept("Warming up for %d s, then measuring for %d s on %d replicas"
                .formatted(
                        settings.warmupSeconds(),
                        settings.seconds(),
                        context.healthyReplicas().size()));
        Measurements measurements = OpenLoop.runLoads(context, ledger);
        ledger.countBatch(phaseBarrier.announcePhase(Phase.FINISHED));
        return measurements;
    }

    /** Compares digests, and returns the growth of the counters, which the merge compares with the ledgers. */
    private List<Long> auditCluster(long[] initialCounters) {
        progress.accept("Auditing event counts and digests");
        try {
            phaseBarrier.waitForPhase(Phase.FINISHED, settings.generatorCount(), AUDIT_TIMEOUT);
            long[] finalCounters = counterReader.readCounters(AUDIT_TIMEOUT);
            DigestVerifier.Result digests =
                    new DigestVerifier(connection).verifyCopies(LOADING_TIMEOUT, settings.faultedNodes());
            digests.differences().forEach(ledger::recordFailure);
            digests.omissions().forEach((node, reason) -> {
                if (!settings.faultedNodes().contains(node)) {
                    ledger.recordFailure(
                            "%s is not listed as faulted, but was not verified: %s".formatted(node, reason));
                }
            });
            return IntStream.range(0, finalCounters.length)
                    .mapToObj(counter -> finalCounters[counter] - initialCounters[counter])
                    .toList();
        } catch (TuvaluException error) {
            ledger.recordFailure("The audit did not finish: " + error.getMessage());
            return List.of();
        }
    }

    private PartialReport createReport(
            Measurements measurements, long initialEventCount, List<Long> actualGrowth, List<NodeUsage> usage) {
        return new PartialReport(
                PartialReport.FORMAT_VERSION,
                settings,
                generatorIndex,
                measurements,
                initialEventCount,
                ledger.getExpectedGrowth(),
                actualGrowth,
                ledger.getFailures(),
                usage);
    }
}
