package dev.tuvalu.loadgen.report;

import dev.tuvalu.loadgen.BenchSettings;
import java.util.List;

/**
 * The output of one generator, from which a {@link BenchReport} is merged without access to the cluster. It is stored
 * as JSON with these components' names in snake case.
 *
 * @param initialEventCount the events that the cluster had trained before the warm-up; 0 except on generator 0
 * @param expectedGrowth this generator's contribution to each counter of the run's audit sample
 * @param actualGrowth the growth of each counter in the cluster; empty except on generator 0
 * @param nodes empty except on generator 0
 */
public record PartialReport(
        int formatVersion,
        BenchSettings settings,
        int generatorIndex,
        Measurements measurements,
        long initialEventCount,
        List<Long> expectedGrowth,
        List<Long> actualGrowth,
        List<String> auditFailures,
        List<NodeUsage> nodes) {
    public static final int FORMAT_VERSION = 5;
}
