package dev.tuvalu.acceptance.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.simulation.SeededRun;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs the simulation at each supported cluster version, and compares what its nodes send and store with that version's baseline. */
class FormatGateTest {
    /** These have row operations, sources, zones and disks between them. */
    private static final ImmutableList<Long> SEEDS = ImmutableList.of(3L, 5L, 70L);

    @Test
    void eachVersionWritesOnlyItsOwnFormats() throws IOException {
        Set<String> newestKeys =
                FormatBaseline.readFile(ClusterVersions.MAX_VERSION).entries().keySet();
        Set<String> newestWrittenKeys = listWrittenKeys(ClusterVersions.MAX_VERSION);
        assertThat(newestWrittenKeys)
                .contains(
                        "call:Heartbeat",
                        "field:tuvalu.internal.EventEntry#1",
                        "field:tuvalu.internal.StoredPlan#1",
                        "field:tuvalu.v1.RowOperation#2");
        assertThat(Sets.difference(newestWrittenKeys, newestKeys))
                .as("Written, but not recorded; see FormatBaselineTest")
                .isEmpty();

        for (int version = ClusterVersions.MIN_VERSION; version < ClusterVersions.MAX_VERSION; version++) {
            Set<String> laterKeys = Sets.filter(
                    Sets.difference(
                            newestKeys,
                            FormatBaseline.readFile(version).entries().keySet()),
                    FormatBaseline::isMessageKey);
            assertThat(Sets.intersection(laterKeys, listWrittenKeys(version)))
                    .as("Written at cluster version %d, which lacks them", version)
                    .isEmpty();
            assertThat(Sets.difference(laterKeys, newestWrittenKeys))
                    .as(
                            "Never written by these seeds, so their gates are untested; see \"Changing a format\" in docs/formats.md")
                    .isEmpty();
        }
    }

    private static Set<String> listWrittenKeys(int version) {
        Release release = ClusterVersions.OWN_RELEASE.toBuilder()
                .setMaxClusterVersion(version)
                .build();
        List<WrittenFormats> runs = new CopyOnWriteArrayList<>();
        SEEDS.parallelStream()
                .forEach(seed -> SeededRun.runSeed(
                        seed, release, cluster -> runs.add(new WrittenFormats(cluster.getSimulator()))));
        return runs.stream().flatMap(WrittenFormats::streamKeys).collect(Collectors.toSet());
    }
}
