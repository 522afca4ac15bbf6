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
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends events in time order so that each is trained once, however often the replay is interrupted and restarted.
 *
 * <p>A first pass hashes every event. The second cuts the events into batches of a fixed size, each identified by that
 * hash and its index. A restart therefore repeats the same batches, which ingest deduplicates, while equal events at
 * other positions or in other inputs have other IDs. Changing the batch size or the hash would make a replay that is
 * resumed after an upgrade count events twice. Beyond the retry horizon, the {@link ReplayProgress} replaces that deduplication.
 */
public final class FileReplayer {
    private static final int BATCH_SIZE = 500;
    private static final int MAX_PENDING_BATCHES = 64;

    /** What the acknowledgement of a batch proves. */
    public enum Delivery {
        SAVED,
        /** An earlier replay had saved it. */
        DUPLICATE,
        /** Either an earlier attempt of this replay or an earlier replay had saved it. */
        RESENT
    }

    /** The numbers of events by {@link Delivery}. */
    public record Result(long duplicateCount, long resentCount) {}

    private final SortedEvents history;
    private final EventSchema schema;
    private final Function<SendEventsRequest, CompletableFuture<Delivery>> sender;

    /** The sender's future completes when the batch is acknowledged, or fails when the sender stops retrying. */
    public FileReplayer(SortedEvents history, Function<SendEventsRequest, CompletableFuture<Delivery>> sender) {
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
    public Result replayEvents(String replayId, double eventsPerSecond, ReplayProgress.Settings progressSettings)
            throws IOException {
        String hash = hashEvents(replayId);
        try (var progress = ReplayProgress.openFile(progressSettings, hash)) {
            var batcher = new Batcher("replay-" + hash + "-", RateLimiter.create(eventsPerSecond), progress);
            history.forEachEvent("Sending", batcher::addEvent);
            return batcher.finishBatches();
        }
    }

    private String hashEvents(String replayId) throws IOException {
        Hasher hasher =
                Hashing.murmur3_128().newHasher().putInt(replayId.length()).putUnencodedChars(replayId);
        List<String> actionNames = schema.getActionNames();
        TimestampUnit unit = history.getSummary().timestampUnit();
        history.forEachEvent("Hashing", event -> {
            if (unit != null) {
                hasher.putLong(unit.convertToMicros(event.getTimestamp()));
            }
            for (long id : event.getIds()) {
                hasher.putLong(id);
            }
            // An event without a timestamp, lists, missing values, labels and a weight keeps the hash that release
            // 0.1.0 gave it.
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

    private record PendingBatch(
            long index, int eventCount, long firstSendMillis, CompletableFuture<Delivery> delivery) {}

    private final class Batcher {
        private final String batchIdPrefix;
        private final RateLimiter rateLimiter;
        private final ReplayProgress progress;
        private final List<Event> events = new ArrayList<>();
        private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
        private long batchCount;
        private long duplicateCount;
        private long resentCount;

        Batcher(String batchIdPrefix, RateLimiter rateLimiter, ReplayProgress progress) {
            this.batchIdPrefix = batchIdPrefix;
            this.rateLimiter = rateLimiter;
            this.progress = progress;
        }

        void addEvent(Event event) throws IOException {
            events.add(event);
            if (events.size() == getBatchSize()) {
                sendBatch();
            }
        }

        Result finishBatches() throws IOException {
            if (!events.isEmpty()) {
                sendBatch();
            }
            waitForBatches(0);
            return new Result(duplicateCount, resentCount);
        }

        private int getBatchSize() {
            return Math.min(BATCH_SIZE, schema.maxEvents());
        }

        private void sendBatch() throws IOException {
            waitForBatches(MAX_PENDING_BATCHES - 1);
            long index = batchCount;
            if (progress.isSafeToSend(index)) {
                rateLimiter.acquire(events.size());
            }
            // The wait for the rate limit can be long.
            if (progress.isSafeToSend(index)) {
                long firstSendMillis = progress.getFirstSendMillis(index);
                PendingBatch oldest = pendingBatches.peek();
                progress.recordProgress(
                        oldest == null ? index : oldest.index(),
                        index + 1,
                        oldest == null ? firstSendMillis : oldest.firstSendMillis());
                pendingBatches.add(new PendingBatch(
                        index,
                        events.size(),
                        firstSendMillis,
                        sender.apply(encodeBatch(batchIdPrefix + index, events))));
            } else if (progress.wasAcknowledgedEarlier(index)) {
                duplicateCount += events.size();
            } else {
                waitForBatches(0);
                throw new IOException(
                        ("An earlier replay of this input saved its first %d events in time order, and sent up to %d more without a response."
                                        + " It is too late to detect their repetition within ingest.retry_horizon. Replay a file with the"
                                        + " remaining events, or pass a new --replay-id to train all events again")
                                .formatted(index * getBatchSize(), MAX_PENDING_BATCHES * getBatchSize()));
            }
            batchCount++;
            events.clear();
        }

        /** Also removes the batches that have finished, so that the recorded progress is recent. */
        private void waitForBatches(int maxPendingCount) throws IOException {
            while (pendingBatches.size() > maxPendingCount
                    || (!pendingBatches.isEmpty()
                            && pendingBatches.element().delivery().isDone())) {
                PendingBatch batch = pendingBatches.remove();
                Delivery delivery = batch.delivery().join();
                if (delivery == Delivery.DUPLICATE
                        || (delivery == Delivery.RESENT && progress.wasAcknowledgedEarlier(batch.index()))) {
                    duplicateCount += batch.eventCount();
                } else if (delivery == Delivery.RESENT) {
                    resentCount += batch.eventCount();
                }
                progress.recordProgress(
                        batch.index() + 1,
                        batchCount,
                        Objects.requireNonNullElse(pendingBatches.peek(), batch).firstSendMillis());
            }
        }
    }
}
