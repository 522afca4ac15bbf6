package dev.tuvalu.dataset;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends events in time order so that each is trained once, however often the replay is interrupted and restarted.
 *
 * <p>A first pass hashes every event. The second cuts the events into batches of a fixed size, each identified by that
 * hash and its index. A restart therefore repeats the same batches, which ingest deduplicates, while equal events at
 * other positions or in other inputs have other IDs. Changing the batch size or the hash would make a replay that is
 * resumed after an upgrade count events twice.
 */
public final class FileReplayer {
    private static final int BATCH_SIZE = 500;
    private static final int MAX_PENDING_BATCHES = 64;

    private final SortedEvents history;
    private final EventSchema schema;
    private final Function<SendEventsRequest, CompletableFuture<?>> sender;

    /** The sender's future completes when the batch is acknowledged, or fails when the sender stops retrying. */
    public FileReplayer(SortedEvents history, Function<SendEventsRequest, CompletableFuture<?>> sender) {
        this.history = history;
        this.schema = history.getSchema();
        this.sender = sender;
    }

    /**
     * Returns once all events are acknowledged.
     *
     * @param replayId distinguishes deliberate repetitions of one input
     * @param eventsPerSecond limits the sending rate; may be infinite
     */
    public void replayEvents(String replayId, double eventsPerSecond) throws IOException {
        var batcher = new Batcher("replay-" + hashEvents(replayId) + "-", RateLimiter.create(eventsPerSecond));
        history.forEachEvent("Sending", batcher::addEvent);
        batcher.finishBatches();
    }

    private String hashEvents(String replayId) throws IOException {
        Hasher hasher =
                Hashing.murmur3_128().newHasher().putInt(replayId.length()).putUnencodedChars(replayId);
        List<String> actionNames = schema.getActionNames();
        history.forEachEvent("Hashing", event -> {
            for (long id : event.getIds()) {
                hasher.putLong(id);
            }
            // An event without lists, missing values, labels and a weight keeps the hash that release 0.1.0 gave it.
            for (int feature = 0; feature < schema.features().size(); feature++) {
                if (event.getIdCount(feature) != 1) {
                    hasher.putInt(feature).putInt(event.getIdCount(feature));
                }
            }
            Event.Outcome outcome = event.getOutcome();
            if (outcome.actionIndex() >= 0) {
                hasher.putUnencodedChars(actionNames.get(outcome.actionIndex()));
            } else {
                hasher.putInt(outcome.positiveMask()).putInt(outcome.omittedMask());
            }
            if (outcome.weight() != 1) {
                hasher.putFloat(outcome.weight());
            }
        });
        return hasher.hash().toString();
    }

    private SendEventsRequest encodeBatch(String batchId, List<Event> events) {
        var outcomes = new EventOutcomes();
        events.forEach(event -> addOutcome(outcomes, event.getOutcome()));
        SendEventsRequest.Builder batch = outcomes.buildRequest().setBatchId(batchId);
        var nextIdIndexes = new int[events.size()];
        for (int feature = 0; feature < schema.features().size(); feature++) {
            Column.Builder column = Column.newBuilder()
                    .setFeature(schema.features().get(feature).getName());
            for (int index = 0; index < events.size(); index++) {
                Event event = events.get(index);
                column.addIdCounts(event.getIdCount(feature));
                for (int count = 0; count < event.getIdCount(feature); count++) {
                    column.addIds(event.getIds()[nextIdIndexes[index]++]);
                }
            }
            batch.addColumns(
                    column.getIdCountsList().stream().allMatch(count -> count == 1) ? column.clearIdCounts() : column);
        }
        return batch.build();
    }

    private void addOutcome(EventOutcomes outcomes, Event.Outcome outcome) {
        for (int objective = 0;
                outcome.actionIndex() < 0 && objective < schema.objectives().size();
                objective++) {
            if (outcome.hasLabel(objective)) {
                outcomes.addLabel(schema.objectives().get(objective), outcome.isPositive(objective));
            }
        }
        String action = outcome.actionIndex() < 0
                ? EventOutcomes.NO_ACTION
                : schema.getActionNames().get(outcome.actionIndex());
        outcomes.finishEvent(outcomes.addActionName(action), outcome.weight());
    }

    private final class Batcher {
        private final String batchIdPrefix;
        private final RateLimiter rateLimiter;
        private final List<Event> events = new ArrayList<>();
        private final Queue<CompletableFuture<?>> pendingBatches = new ArrayDeque<>();
        private long batchCount;

        Batcher(String batchIdPrefix, RateLimiter rateLimiter) {
            this.batchIdPrefix = batchIdPrefix;
            this.rateLimiter = rateLimiter;
        }

        void addEvent(Event event) {
            events.add(event);
            if (events.size() == Math.min(BATCH_SIZE, schema.maxEvents())) {
                sendBatch();
            }
        }

        void finishBatches() {
            if (!events.isEmpty()) {
                sendBatch();
            }
            pendingBatches.forEach(CompletableFuture::join);
        }

        private void sendBatch() {
            if (pendingBatches.size() == MAX_PENDING_BATCHES) {
                pendingBatches.remove().join();
            }
            rateLimiter.acquire(events.size());
            pendingBatches.add(sender.apply(encodeBatch(batchIdPrefix + batchCount++, events)));
            events.clear();
        }
    }
}
