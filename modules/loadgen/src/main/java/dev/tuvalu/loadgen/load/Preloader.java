package dev.tuvalu.loadgen.load;

import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.loadgen.BenchSettings;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Allocates one generator's share of the rows through ordinary events, as fast as ingest accepts them. */
public final class Preloader {
    private static final int BATCH_SIZE = 5_000;
    private static final int MAX_PENDING_BATCHES = 32;
    /** Over all generators. Its rows stay below the rate at which owners activate rows. */
    private static final double ACTIVATION_EVENTS_PER_SECOND = 300_000;

    private static final int SAMPLE_SIZE = 1_000;
    private static final long PROGRESS_INTERVAL_EVENTS = 2_000L * BATCH_SIZE;

    private interface EventSource {
        void addEvents(EventBatch events, long fromIndex, long toIndex);
    }

    private final ClusterConnection connection;
    private final BenchSettings settings;
    private final Population population;
    private final int generatorIndex;
    private final long fromIndex;
    private final long toIndex;
    private final TrafficGenerator generator;
    private final RequestFactory requests;

    public Preloader(ClusterConnection connection, BenchSettings settings, int generatorIndex) {
        this.connection = connection;
        this.settings = settings;
        this.generatorIndex = generatorIndex;
        population = settings.createPopulation();
        fromIndex = findShareStart(population.getPreloadEventCount(), generatorIndex);
        toIndex = findShareStart(population.getPreloadEventCount(), generatorIndex + 1);
        generator = new TrafficGenerator(population, settings.mix(), settings.seed() + fromIndex);
        requests = settings.createPlainFactory(generatorIndex + "/preload");
    }

    /** Returns whether evenly spaced clips of this share, the last included, all have rows. */
    public boolean isLoaded() {
        long[] clipIds = LongStream.range(0, SAMPLE_SIZE)
                .map(sample -> toIndex - 1 - (toIndex - fromIndex) * sample / SAMPLE_SIZE)
                .map(index -> population.getId(Population.CLIP, index))
                .toArray();
        RowsResponse rows =
                Calls.waitForResult(connection.getRows(WorkloadRequests.createRowsRequest(Population.CLIP, clipIds)));
        return !rows.getPresentList().contains(false);
    }

    /** Sends the events of all rows outside an active set. Returns when they are acknowledged, which may be long before they are trained. */
    public void sendEvents(Consumer<String> progress) {
        if (settings.mix().popularity() == TrafficMix.Popularity.ACTIVE_SET) {
            sendShare(
                    "Preloading",
                    population.getActiveSetCount(Population.CLIP),
                    population.getPreloadEventCount(),
                    generator::addOrderedEvents,
                    progress);
        } else {
            sendRange("Preloading", fromIndex, toIndex, generator::addPreloadEvents, progress);
        }
    }

    /** Must follow the training of the other rows, so that the active set is in memory while those are dormant. */
    public void sendActiveSet(Consumer<String> progress) {
        sendShare(
                "Preloading the active set",
                0,
                population.getActiveSetCount(Population.CLIP),
                generator::addOrderedEvents,
                progress);
    }

    /** Trains each row of the active set once, if the cluster has scorers. The traffic would take many minutes to reach its least popular rows. */
    public void activateRows(Consumer<String> progress) {
        if (connection.getTopology().getNodesList().stream().noneMatch(Topology.Node::getScorer)) {
            return;
        }

        RateLimiter limiter = RateLimiter.create(ACTIVATION_EVENTS_PER_SECOND / settings.generatorCount());
        EventSource source = (events, startIndex, endIndex) -> {
            limiter.acquire(BATCH_SIZE);
            generator.addOrderedEvents(events, startIndex, endIndex);
        };
        sendShare("Activating", 0, population.getActiveSetCount(Population.CLIP), source, progress);
    }

    private void sendShare(
            String phase, long startIndex, long endIndex, EventSource source, Consumer<String> progress) {
        long eventCount = endIndex - startIndex;
        sendRange(
                phase,
                startIndex + findShareStart(eventCount, generatorIndex),
                startIndex + findShareStart(eventCount, generatorIndex + 1),
                source,
                progress);
    }

    private void sendRange(
            String phase, long startIndex, long endIndex, EventSource source, Consumer<String> progress) {
        EventBatch events = WorkloadRequests.createEventBatch();
        Queue<CompletableFuture<String>> pendingBatches = new ArrayDeque<>();
        for (long index = startIndex; index < endIndex; index += BATCH_SIZE) {
            if ((index - startIndex) % PROGRESS_INTERVAL_EVENTS == 0) {
                progress.accept("%s: %,d of %,d events".formatted(phase, index - startIndex, endIndex - startIndex));
            }
            events.clear();
            source.addEvents(events, index, Math.min(endIndex, index + BATCH_SIZE));
            if (pendingBatches.size() == MAX_PENDING_BATCHES) {
                Calls.waitForResult(pendingBatches.remove());
            }
            pendingBatches.add(BatchSender.sendUntilAcknowledged(
                    connection, requests.createEventsRequest(settings.runId() + "-" + phase + "-" + index, events)));
        }
        pendingBatches.forEach(Calls::waitForResult);
    }

    private long findShareStart(long eventCount, int index) {
        return eventCount * index / settings.generatorCount();
    }
}
