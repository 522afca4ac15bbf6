package dev.tuvalu.loadgen.load;

import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.loadgen.BenchSettings;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.loadgen.report.TimedInterval;
import dev.tuvalu.workload.TrafficGenerator;
import java.util.List;

/** What the loads of one generator share. The healthy replicas are fixed before the warm-up. */
public record LoadContext(
        ClusterConnection connection,
        BenchSettings settings,
        int generatorIndex,
        TimedInterval interval,
        List<Topology.Node> healthyReplicas) {
    /** Returns a generator whose output differs from that of every other name, generator and run. */
    TrafficGenerator createGenerator(String streamName) {
        return new TrafficGenerator(
                settings.createPopulation(), settings.mix(), settings.createSeed(generatorIndex + "/" + streamName));
    }

    /** The same for a factory. */
    RequestFactory createFactory(String streamName) {
        return settings.schema()
                .createFactory(
                        settings.createPopulation(),
                        settings.createSeed(generatorIndex + "/requests/" + streamName),
                        /* hasHistories= */ true);
    }

    /** Returns the seconds from the start of the warm-up to {@code timeNanos}. */
    int getElapsedSeconds(long timeNanos) {
        return interval.getSecond(timeNanos) + settings.warmupSeconds();
    }
}
