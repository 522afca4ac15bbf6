package dev.tuvalu.node.warmup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.frontend.NodeServices;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a role's work on synthetic rows until the JIT has compiled it. The vector code comes first, because it is several
 * hundred times slower before. While a replica or an ingest node loads, it then calls a {@link LoopbackServer}; otherwise the
 * compilers would compete with its first minutes of requests. See journal/warm-up.md.
 */
public final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final Config SMALL_TABLE =
            ConfigFactory.parseString("table { segments = 4, max_rows = 0, max_memory = 0 }");

    /** The kernels loop, so few calls reach the optimizing compiler's threshold. */
    private static final int IDLE_KERNEL_ROUNDS = 64;

    /** A method without loops reaches that threshold after 5,000 calls, and a round has 16 batches, or 16 requests per protocol. */
    private static final int IDLE_REQUEST_ROUNDS = 320;

    /** Leaves a shared core to the compilers, but is below the 50 ms after which they drop an unused method's task. */
    private static final Duration COMPILATION_PAUSE = Duration.ofMillis(15);

    /** Real requests compile the same code and need the CPU, so each one suspends the synthetic ones this long. */
    private static final Duration TRAFFIC_PAUSE = Duration.ofSeconds(1);

    private final Duration maxDuration;
    private final Config config;
    private final Schema schema;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private BooleanSupplier isCancelled = () -> false;
    private long seenRequestCount;

    /** Starts the time limit {@code node.max_warm_up}, which covers both phases. */
    public WarmUp(Config nodeConfig) {
        this.maxDuration = nodeConfig.getDuration("node.max_warm_up");
        checkArgument(!maxDuration.isNegative(), "node.max_warm_up is %s; expected 0s or more", maxDuration);
        this.config = SMALL_TABLE.withFallback(nodeConfig);
        this.schema = Schema.fromConfig(config);
    }

    /** Compiles the role's vector code, if it has any. */
    public CompletableFuture<Void> compileKernels(Role role) {
        return switch (role) {
            case REPLICA -> startPhase("vector code", this::compileReplicaKernels);
            case TRAINER -> startPhase("vector code", this::compileTrainerKernels);
            default -> completedFuture(null);
        };
    }

    /**
     * Compiles the rest of a replica's request path, after {@link #compileKernels} has completed.
     *
     * @param metrics the node's registry, which shows whether real requests arrive
     */
    public CompletableFuture<Void> compileRequestPath(AdminService admin, MeterRegistry metrics) {
        CompletableFuture<Void> compiled = config.getBoolean("node.warm_up_requests")
                ? startPhase("request path", () -> sendScoreRequests(admin, metrics))
                : completedFuture(null);
        return Runtime.getRuntime().availableProcessors() == 1
                ? compiled.thenRun(ThreadPriorities::lowerCompilerPriority)
                : compiled;
    }

    /** Compiles an ingest node's path from a batch to its log entry. */
    public CompletableFuture<Void> compileBatchPath(AdminService admin) {
        return config.getBoolean("node.warm_up_requests")
                        && !schema.actionLabels().isEmpty()
                ? startPhase(
                        "batch path",
                        () -> callLoopbackServer(
                                new NodeServices(admin, new IngestWorkload(schema), null, null),
                                new SyntheticRequests(schema)::drawBatch,
                                () -> {}))
                : completedFuture(null);
    }

    /**
     * Compiles the methods that a trainer calls once per batch or step, after {@link #compileKernels} has completed.
     *
     * @param hasWork cancels the phase, because real batches compile the same code and need the CPU
     */
    public CompletableFuture<Void> compileTrainingPath(BooleanSupplier hasWork) {
        isCancelled = hasWork;
        return config.getBoolean("node.warm_up_requests")
                ? startPhase("training path", this::trainVariedBatches)
                : completedFuture(null);
    }

    private CompletableFuture<Void> startPhase(String name, Runnable phase) {
        if (!hasTimeLeft()) {
            return completedFuture(null);
        }
        return CompletableFuture.runAsync(
                () -> {
                    phase.run();
                    String outcome = hasTimeLeft() ? "finished" : "reached node.max_warm_up";
                    LOGGER.info("The warm-up of the {} {} after {}", name, outcome, stopwatch);
                },
                task -> Thread.ofPlatform().name("warm-up").daemon().start(task));
    }

    private void compileReplicaKernels() {
        try (var workload = new ReplicaWorkload(schema, config)) {
            repeatUntilCompiled(workload::runRound, IDLE_KERNEL_ROUNDS);
        }
    }

    private void compileTrainerKernels() {
        try (var workload = new TrainerWorkload(schema, config)) {
            repeatUntilCompiled(workload::trainMediumBatch, IDLE_KERNEL_ROUNDS);
        }
    }

    private void trainVariedBatches() {
        try (var workload = new TrainerWorkload(schema, config)) {
            repeatUntilCompiled(workload::trainVariedBatches, IDLE_REQUEST_ROUNDS);
        } catch (RuntimeException error) {
            LOGGER.warn("A synthetic batch of the warm-up failed", error);
        }
    }

    private void sendScoreRequests(AdminService admin, MeterRegistry metrics) {
        try (var workload = new ReplicaWorkload(schema, config);
                var dormantWorkload = new DormantWorkload(schema, config)) {
            callLoopbackServer(
                    new NodeServices(admin, null, workload, null),
                    new SyntheticRequests(schema)::drawScoreRequest,
                    () -> {
                        while (admin.isReady() && hasNewRequests(metrics) && hasTimeLeft()) {
                            Uninterruptibles.sleepUninterruptibly(TRAFFIC_PAUSE);
                        }
                        dormantWorkload.runRound();
                    });
        }
    }

    /** The node has already joined, and a failure here only costs latency. */
    private void callLoopbackServer(
            NodeServices services, Supplier<SyntheticRequest> createRequest, Runnable beforeRound) {
        try (var server = new LoopbackServer(schema, config, services, createRequest)) {
            repeatUntilCompiled(
                    () -> {
                        beforeRound.run();
                        server.runRound();
                    },
                    IDLE_REQUEST_ROUNDS);
        } catch (RuntimeException error) {
            LOGGER.warn("A synthetic request of the warm-up failed", error);
        }
    }

    private boolean hasNewRequests(MeterRegistry metrics) {
        long previousCount = seenRequestCount;
        seenRequestCount = countScoringRequests(metrics);
        return seenRequestCount > previousCount;
    }

    static long countScoringRequests(MeterRegistry metrics) {
        return metrics.find("tuvalu.api.request.duration").tag("operation", "score").timers().stream()
                .mapToLong(Timer::count)
                .sum();
    }

    /** Compilation is asynchronous, so only the rounds that leave the compilers idle are counted. */
    private void repeatUntilCompiled(Runnable round, int requiredRoundCount) {
        int idleRoundCount = 0;
        while (idleRoundCount < requiredRoundCount && hasTimeLeft() && !isCancelled.getAsBoolean()) {
            round.run();
            if (isCompiling()) {
                Uninterruptibles.sleepUninterruptibly(COMPILATION_PAUSE);
            } else {
                idleRoundCount++;
            }
        }
    }

    private boolean hasTimeLeft() {
        return stopwatch.elapsed().compareTo(maxDuration) < 0;
    }

    /** {@code Compiler.queue} lists each running and queued task as {@code class::method}. */
    private static boolean isCompiling() {
        try {
            return ManagementFactory.getPlatformMBeanServer()
                    .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "compilerQueue", null, null)
                    .toString()
                    .contains("::");
        } catch (JMException error) {
            throw new IllegalStateException("The JVM does not support the command Compiler.queue", error);
        }
    }
}
