package dev.tuvalu.loadgen.load;

import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.loadgen.BenchSettings;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Allocates one generator's share of the rows through ordinary events, as fast as ingest accepts them. */
public final class Preloader {
    private static final int BATCH_SIZE = 5_000;
    private static final int MAX_PENDING_BATCHES = 32;
    private static final int SAMPLE_SIZE = 1_000;
    private static final long PROGRESS_INTERVAL_EVENTS = 2_000L * BATCH_SIZE;

    private final ClusterConnection connection;
    private final BenchSettings settings;
    private final Population population;
    private final long fromIndex;
    private final long toIndex;

    public Preloader(ClusterConnection connection, BenchSettings settings, int generatorIndex) {
        this.connection = connection;
        this.settings = settings;
        population = settings.createPopulation();
        fromIndex = population.getPreloadEventCount() * generatorIndex / settings.generatorCount();
        toIndex = population.getPreloadEventCount() * (generatorIndex + 1) / settings.generatorCount();
    }

    /** Returns whether evenly spaced clips of this share, the last included, all have rows. */
    public boolean isLoaded() {
        long[] clipIds = LongStream.range(0, SAMPLE_SIZE)
                .map(sample -> toIndex - 1 - (toIndex - fromIndex) * sample / SAMPLE_SIZE)
                .map(index -> population.getId(Population.CLIP, index))
                .toArray();
        RowsResponse rows =
                Calls.waitForResult(connection.getRows(Requests.createRowsRequest(Population.CLIP, clipIds)));
        return !rows.getPresentList().contains(false);
    }

    /** Returns when all events are acknowledged, which may be long before they are trained. */
    public void sendEvents(Consumer<String> progress) {
        var generator = new TrafficGenerator(population, settings.mix(), settings.seed() + fromIndex);
        EventBatch events = Requests.createEventBatch();
        Queue<CompletableFuture<String>> pendingBatches = new ArrayDeque<>();
        for (long index = fromIndex; index < toIndex; index += BATCH_SIZE) {
            if ((index - fromIndex) % PROGRESS_INTERVAL_EVENTS == 0) {
                progress.accept("Preloading: %,d of %,d events".formatted(index - fromIndex, toIndex - fromIndex));
            }
            events.clear();
            generator.addPreloadEvents(events, index, Math.min(toIndex, index + BATCH_SIZE));
            if (pendingBatches.size() == MAX_PENDING_BATCHES) {
                Calls.waitForResult(pendingBatches.remove());
            }
            pendingBatches.add(BatchSender.sendUntilAcknowledged(
                    connection, Requests.createEventsRequest(settings.runId() + "-preload-" + index, events)));
        }
        pendingBatches.forEach(Calls::waitForResult);
    }
}
