package dev.tuvalu.loadgen;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.loadgen.load.WorkloadRequests;
import dev.tuvalu.workload.Population;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Synchronizes the generators of a run through the cluster, so that they need no common clock and no connection to
 * each other. A generator announces a phase by an event with an ID derived from the run, the phase and its own index;
 * the others poll for that ID's row.
 */
final class PhaseBarrier {
    enum Phase {
        /** With an active set: the generator's rows are allocated, and it waits for the others before it activates any. */
        ALLOCATED,
        /** The generator's preload is acknowledged, and it sends nothing until generator 0 announces the start. */
        PRELOADED,
        /** Generator 0 has read the audit's initial counts. */
        STARTED,
        /** The generator's batches are acknowledged, and it sends nothing more. */
        FINISHED
    }

    private final ClusterConnection connection;
    private final BenchSettings settings;
    private final int generatorIndex;

    PhaseBarrier(ClusterConnection connection, BenchSettings settings, int generatorIndex) {
        this.connection = connection;
        this.settings = settings;
        this.generatorIndex = generatorIndex;
    }

    /** Returns whether this generator has announced a phase before, under the same run ID. */
    boolean isRunIdUsed() {
        return listMissingGenerators(Phase.PRELOADED, List.of(generatorIndex)).isEmpty();
    }

    /** Sends the announcement, and returns its event. */
    @CanIgnoreReturnValue
    EventBatch announcePhase(Phase phase) {
        long[] ids = new long[Population.FEATURES.size()];
        Arrays.fill(ids, getMarkerId(phase, generatorIndex));
        // An existing category keeps the number of category rows at 64.
        ids[Population.CATEGORY] = settings.createPopulation().getId(Population.CATEGORY, 0);
        EventBatch events = WorkloadRequests.createEventBatch();
        events.add(ids, false);
        Calls.waitForResult(BatchSender.sendUntilAcknowledged(
                connection,
                settings.createPlainFactory(phase + "/requests").createEventsRequest(settings.runId(), events)));
        return events;
    }

    /** Waits for the announcements of the first {@code generatorCount} generators. */
    void waitForPhase(Phase phase, int generatorCount, Duration timeout) {
        // An announcement is remembered once seen, because its row may expire before the last one arrives.
        var missing = new ArrayList<>(IntStream.range(0, generatorCount).boxed().toList());
        Calls.retryUntilSuccess(timeout, () -> {
            missing.retainAll(listMissingGenerators(phase, missing));
            Calls.checkAvailable(
                    missing.isEmpty(), "The generators %s have not announced the phase %s", missing, phase);
            return true;
        });
    }

    private List<Integer> listMissingGenerators(Phase phase, List<Integer> generators) {
        long[] ids = generators.stream()
                .mapToLong(index -> getMarkerId(phase, index))
                .toArray();
        RowsResponse rows =
                Calls.waitForResult(connection.getRows(WorkloadRequests.createRowsRequest(Population.USER, ids)));
        return IntStream.range(0, ids.length)
                .filter(index -> !rows.getPresent(index))
                .mapToObj(generators::get)
                .toList();
    }

    private long getMarkerId(Phase phase, int index) {
        return settings.createSeed(phase + "/" + index);
    }
}
