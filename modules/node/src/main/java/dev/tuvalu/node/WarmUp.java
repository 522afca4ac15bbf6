package dev.tuvalu.node;

import com.google.common.base.Stopwatch;
import com.sun.management.ThreadMXBean;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.learning.Evaluator;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a role's vector code on synthetic rows until the JIT has compiled it, because it is several hundred times slower
 * before. Uncompiled vector code allocates an object per operation, so consecutive rounds that allocate little end the
 * warm-up. See journal/warm-up.md.
 */
final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final Config SMALL_TABLE =
            ConfigFactory.parseString("table { segments = 4, max_rows = 0, max_memory = 0 }");
    private static final int TRAINING_ROUND_EVENTS = 250;
    private static final int TRAINING_STEP_MILLIS = 20;
    /** Above what compiled code allocates in a round at the default model size, and below any uncompiled kernel. */
    private static final long MAX_COMPILED_ROUND_BYTES = 256 << 10;

    private static final int MIN_COMPILED_ROUNDS = 16;

    private final Duration timeout;
    private final SplittableRandom random = new SplittableRandom(1);
    private long timestampMillis;

    private WarmUp(Duration timeout) {
        this.timeout = timeout;
    }

    /** Returns within about {@code timeout}, and at once for a role without vector code. */
    static void compileKernels(Role role, Config nodeConfig, Duration timeout) {
        Config config = SMALL_TABLE.withFallback(nodeConfig);
        var warmUp = new WarmUp(timeout);
        if (role == Role.REPLICA && timeout.isPositive()) {
            try (var workload = new ReplicaWorkload(config)) {
                warmUp.repeatUntilCompiled(workload::runRound);
            }
        } else if (role == Role.TRAINER && timeout.isPositive()) {
            var ids = new long[Schema.fromConfig(config).getFeatureCount()];
            try (var evaluator = new Evaluator(config)) {
                warmUp.repeatUntilCompiled(() -> warmUp.trainStep(evaluator, ids));
            }
        }
    }

    private void repeatUntilCompiled(Runnable round) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var stopwatch = Stopwatch.createStarted();
        int compiledRoundCount = 0;
        while (compiledRoundCount < MIN_COMPILED_ROUNDS && stopwatch.elapsed().compareTo(timeout) < 0) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            round.run();
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
            compiledRoundCount = allocatedBytes < MAX_COMPILED_ROUND_BYTES ? compiledRoundCount + 1 : 0;
        }
        LOGGER.info(
                "The warm-up {} after {}",
                compiledRoundCount == MIN_COMPILED_ROUNDS ? "finished" : "reached node.max_warm_up",
                stopwatch);
    }

    /** The IDs are skewed, so that a step has new, resident and repeated rows, and the JIT compiles each branch. */
    private void trainStep(Evaluator evaluator, long[] ids) {
        for (int event = 0; event < TRAINING_ROUND_EVENTS; event++) {
            Arrays.setAll(ids, _ -> random.nextLong(1L << random.nextInt(2, 20)));
            evaluator.addEvent(ids, random.nextBoolean(), timestampMillis);
        }
        timestampMillis += TRAINING_STEP_MILLIS;
    }
}
