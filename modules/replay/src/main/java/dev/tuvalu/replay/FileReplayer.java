package dev.tuvalu.replay;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.TimestampUnit;
import dev.tuvalu.dataset.sort.EventSorter;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Sends events in time order so that each is trained once, however often the replay is interrupted and restarted.
 *
 * <p>A first pass hashes every event. The second cuts the events into batches of a fixed size, each identified by that
 * hash and its index. A restart therefore repeats the same batches, which ingest deduplicates, while equal events at
 * other positions or in other inputs have other IDs. Changing the batch size or the hash would make a replay that is
 * resumed after an upgrade count events twice. Beyond the retry horizon, the {@link ReplayProgress} replaces that deduplication.
 *
 * <p>The legacy hash, of releases up to 0.2.0, omits the timestamps. If the cluster knows a batch with such an ID, only the user
 * can tell whether it was of this input. Those batches are in {@link EventSorter#LEGACY_ORDER}.
 */
public final class FileReplayer {
    private static final int BATCH_SIZE = 500;
    private static final int MAX_PENDING_BATCHES = 64;

    /** The interval at which acknowledgements are recorded during a wait for the rate limit. */
    private static final Duration ACKNOWLEDGEMENT_POLL_INTERVAL = Duration.ofMillis(10);

    /** Each takeover sets a partition's clock back to its checkpoint, so fingerprints of equal age expire at different times. */
    private static final Duration MAX_EXPIRY_SKEW = Duration.ofSeconds(30);

    /** What the acknowledgement of a batch proves. */
    public enum Delivery {
        SAVED,
        /** An earlier replay had saved it. */
        DUPLICATE,
        /** Either an earlier attempt of this replay or an earlier replay had saved it. */
        RESENT,
        /** The request had {@code check_only}, and the cluster does not know the batch. */
        ABSENT
    }

    /** The numbers of events by {@link Delivery}. An event with a skipped action counts as skipped, unless its batch is a duplicate. */
    public record Result(long duplicateCount, long resentCount, long skippedCount) {}

    /** Runs after the checks for a legacy replay, and before the first batch. An exception refuses the replay. */
    @FunctionalInterface
    public interface StartListener {
        void prepareSending(long acknowledgedEventCount) throws IOException;
    }

    private final SortedEvents history;
    private final EventSchema schema;
    private final Function<SendEventsRequest, CompletableFuture<Delivery>> sender;
    private final Set<String> skippedActions;
    private final Consumer<Duration> sleep;

    /** The sender's future completes when the batch is acknowledged, or fails when the sender stops retrying. */
    public FileReplayer(SortedEvents history, Function<SendEventsRequest, CompletableFuture<Delivery>> sender) {
        this(history, Set.of(), sender);
    }

    /** Ingest omits the events with {@code skippedActions}. Omitting them here would change the fingerprints of their batches. */
    public FileReplayer(
            SortedEvents history,
            Set<String> skippedActions,
            Function<SendEventsRequest, CompletableFuture<Delivery>> sender) {
        this(history, skippedActions, sender, Uninterruptibles::sleepUninterruptibly);
    }

    FileReplayer(
            SortedEvents history,
            Set<String> skippedActions,
            Function<SendEventsRequest, CompletableFuture<Delivery>> sender,
            Consumer<Duration> sleep) {
        this.sleep = sleep;
        this.skippedActions = skippedActions;
        this.history = history;
        this.schema = history.getSchema();
        this.sender = sender;
    }

    /**
     * Returns once all events are acknowledged.
     *
     * @param replayId distinguishes deliberate repetitions of one input
     * @param resumesLegacyReplay uses the batch IDs of the legacy hash
     * @param eventsPerSecond limits the sending rate; may be infinite
     */
    public Result replayEvents(
            String replayId,
            boolean resumesLegacyReplay,
            double eventsPerSecond,
            ReplayProgress.Settings progressSettings,
            StartListener startListener)
            throws IOException {
        HashedInput input = hashEvents(replayId);
        if (resumesLegacyReplay && !input.isInLegacyOrder()) {
            try (SortedEvents legacyHistory = history.sortInLegacyOrder()) {
                return new FileReplayer(legacyHistory, skippedActions, sender, sleep)
                        .replayEvents(replayId, resumesLegacyReplay, eventsPerSecond, progressSettings, startListener);
            }
        }
        String hash = resumesLegacyReplay ? input.legacyHash() : input.hash();
        try (var progress = ReplayProgress.openFile(progressSettings, hash)) {
            LongPredicate wasSavedByOtherReplay = _ -> false;
            // A cluster that publishes no horizon would save the batches of the check.
            boolean supportsChecks = !progressSettings.retryHorizon().isZero();
            if (supportsChecks && resumesLegacyReplay) {
                wasSavedByOtherReplay =
                        findSavedLegacyBatches(input.legacyHash(), progress, progressSettings.retryHorizon());
            } else if (supportsChecks && !progress.wasSentEarlier(0)) {
                checkNoLegacyReplay(input, replayId, progressSettings);
                wasSavedByOtherReplay = findUnrecordedBatches(hash, progress);
            }
            startListener.prepareSending(progress.getEarlierAcknowledgedCount() * getBatchSize());
            if (supportsChecks && !resumesLegacyReplay && progress.wasSentEarlier(0)) {
                // This follows the listener, which explains a removed action better than the refusal of a check.
                wasSavedByOtherReplay = findUnverifiedBatches(hash, progress).or(findUnrecordedBatches(hash, progress));
            }
            var batcher = new Batcher(hash, RateLimiter.create(eventsPerSecond), progress, wasSavedByOtherReplay);
            history.forEachEvent("Sending", batcher::addEvent);
            return batcher.finishBatches();
        }
    }

    /** Checks the first window of batches, and one batch of each later window in case the first has expired. */
    private void checkNoLegacyReplay(HashedInput input, String replayId, ReplayProgress.Settings progressSettings)
            throws IOException {
        if (!input.isInLegacyOrder()) {
            try (SortedEvents legacyHistory = history.sortInLegacyOrder()) {
                var legacyReplayer = new FileReplayer(legacyHistory, skippedActions, sender, sleep);
                legacyReplayer.checkNoLegacyReplay(legacyReplayer.hashEvents(replayId), replayId, progressSettings);
            }
            return;
        }
        boolean hasLegacyProgress = ReplayProgress.hasProgress(progressSettings, input.legacyHash());
        LongPredicate isChecked = index -> index < MAX_PENDING_BATCHES || index % MAX_PENDING_BATCHES == 0;
        BitSet known = new BatchChecker(input.legacyHash(), isChecked).findKnownBatches();
        if (!input.hash().equals(input.legacyHash()) && (hasLegacyProgress || !known.isEmpty())) {
            throw new IOException(
                    "Nothing was sent, because the same events were replayed without regard to timestamps,"
                            + " as release 0.2.0 does. If that replay was of this input, pass --resume-legacy to train each event once."
                            + " If its timestamps were others, pass a new --replay-id");
        }
        if (!known.isEmpty() && !known.get(0)) {
            throw new IOException(
                    "Nothing was sent, because this input was replayed without a record of the progress, as by release 0.2.0, and its first"
                            + " batches may have left ingest.retry_horizon. Pass --resume-legacy to train each event once");
        }
    }

    /** Finds the acknowledged batches that this cluster knows, if {@code progress} allows neither to skip them nor to send them again. */
    private LongPredicate findUnverifiedBatches(String hash, ReplayProgress progress) throws IOException {
        if (!progress.hasUnverifiedBatches()) {
            return _ -> false;
        }
        BitSet known = new BatchChecker(hash, progress::wasAcknowledgedEarlier).findKnownBatches();
        return index -> known.get(Math.toIntExact(index));
    }

    /**
     * Finds the batches that a replay with another progress file has saved, whose fingerprints may expire before this run or a later
     * one sends them. It checks every batch only if the next window, or one batch of a later window, is known, or if an earlier run
     * has found such batches. It tells expired batches from unsaved ones as {@link #findSavedLegacyBatches} does, but without its wait.
     */
    private LongPredicate findUnrecordedBatches(String hash, ReplayProgress progress) throws IOException {
        LongPredicate isSampled = index -> !progress.wasSentEarlier(index)
                && (progress.wasSentEarlier(index - MAX_PENDING_BATCHES) || index % MAX_PENDING_BATCHES == 0);
        if (!progress.hasPendingUnrecordedBatches()
                && new BatchChecker(hash, isSampled).findKnownBatches().isEmpty()) {
            return _ -> false;
        }
        long absentAtMillis = progress.getFirstSendMillis(progress.getEarlierAcknowledgedCount());
        BitSet known = new BatchChecker(hash, index -> !progress.wasAcknowledgedEarlier(index)).findKnownBatches();
        int acknowledgedCount = Math.max(0, known.length() - MAX_PENDING_BATCHES);
        int[] absentIndexes = IntStream.range(acknowledgedCount, known.length())
                .filter(index -> !known.get(index) && !progress.wasSentEarlier(index))
                .toArray();
        LongPredicate isRecentlyAcknowledged = index ->
                progress.wasAcknowledgedEarlier(index) && !progress.wasSentEarlier(index + MAX_PENDING_BATCHES);
        BitSet retained = absentIndexes.length > 0 && progress.wasAcknowledgedEarlier(0) && !progress.isSafeToSend(0)
                ? new BatchChecker(hash, isRecentlyAcknowledged).findKnownBatches()
                : new BitSet();
        retained.or(known);
        for (int index : absentIndexes) {
            int olderIndex = Math.max(0, index - MAX_PENDING_BATCHES);
            boolean wasSentWithinHorizon = progress.wasSentEarlier(olderIndex) && progress.isSafeToSend(olderIndex);
            if (!retained.get(olderIndex) && !wasSentWithinHorizon) {
                throw new IOException(
                        ("Nothing was sent. This input was replayed with another progress file, and the cluster cannot tell whether some events"
                                        + " after the first %d in time order were never saved, or were saved over ingest.retry_horizon ago. Resume with that"
                                        + " file, replay a file with the remaining events, or pass a new --replay-id to train all events again")
                                .formatted((long) index * getBatchSize()));
            }
        }
        progress.recordLookup(known, absentAtMillis);
        return index -> known.get(Math.toIntExact(index))
                || (index < acknowledgedCount && !progress.wasAcknowledgedEarlier(index));
    }

    /**
     * An absent batch was never saved, or its fingerprint has expired. Batch {@code i} was sent only after all batches up to
     * {@code i - MAX_PENDING_BATCHES} were acknowledged. So those were saved if it is known, and it has not expired if the last of them is
     * still known after {@link #MAX_EXPIRY_SKEW}. The last known batch shows the same for all later ones.
     */
    private LongPredicate findSavedLegacyBatches(String legacyHash, ReplayProgress progress, Duration retryHorizon)
            throws IOException {
        BitSet known = new BatchChecker(legacyHash, _ -> true).findKnownBatches();
        if (known.isEmpty() && !progress.wasSentEarlier(0)) {
            throw new IOException(
                    "Nothing was sent, because --resume-legacy finds no such replay that saved a batch within ingest.retry_horizon."
                            + " Omit the option to train all events, or replay a file with the remaining ones");
        }
        int acknowledgedCount = Math.max(0, known.length() - MAX_PENDING_BATCHES);
        long batchCount = Math.ceilDiv(history.getSummary().eventCount(), getBatchSize());
        int firstAbsentIndex = known.nextClearBit(
                Math.max(acknowledgedCount, Math.toIntExact(progress.getEarlierAcknowledgedCount())));
        var retained = new BitSet();
        if (firstAbsentIndex < batchCount && !known.isEmpty()) {
            sleep.accept(Comparators.min(MAX_EXPIRY_SKEW, retryHorizon.dividedBy(3)));
            LongPredicate isChecked =
                    index -> index >= acknowledgedCount - MAX_PENDING_BATCHES && known.get(Math.toIntExact(index));
            retained.or(new BatchChecker(legacyHash, isChecked).findKnownBatches());
        }
        LongPredicate isUnexpired = index -> retained.get(Math.toIntExact(Math.max(0, index - MAX_PENDING_BATCHES)));
        boolean isTailUnexpired = retained.length() == known.length() || progress.wasSentEarlier(0);
        for (int index = firstAbsentIndex;
                index <= known.length() && index < batchCount;
                index = known.nextClearBit(index + 1)) {
            if (!(index < known.length() ? isUnexpired.test(index) : isTailUnexpired)) {
                throw new IOException(
                        ("Nothing was sent. The earlier replay sent at least its first %d events in time order, and --resume-legacy cannot"
                                        + " tell whether some after the first %d were never saved, or were saved over ingest.retry_horizon ago."
                                        + " Replay a file with the remaining events, or replace the option by a new --replay-id to train all events again")
                                .formatted(
                                        Math.min(
                                                (long) known.length() * getBatchSize(),
                                                history.getSummary().eventCount()),
                                        (long) index * getBatchSize()));
            }
        }
        LongPredicate wasSaved = index -> index < acknowledgedCount || known.get(Math.toIntExact(index));
        progress.markUnrecordedBatches(known.length());
        progress.markUnsavedBatches(isUnexpired.and(wasSaved.negate()));
        return wasSaved;
    }

    private HashedInput hashEvents(String replayId) throws IOException {
        Hasher hasher = createHasher(replayId);
        Hasher legacyHasher = createHasher(replayId);
        List<String> actionNames = schema.getActionNames();
        TimestampUnit unit = history.getSummary().timestampUnit();
        var previousEvent = new AtomicReference<Event>();
        var isInLegacyOrder = new AtomicBoolean(true);
        history.forEachEvent("Hashing", event -> {
            Event previous = previousEvent.getAndSet(event);
            if (previous != null && EventSorter.LEGACY_ORDER.compare(previous, event) > 0) {
                isInLegacyOrder.set(false);
            }
            if (unit != null) {
                hasher.putLong(unit.convertToMicros(event.getTimestamp().rounded()));
            }
            hashEvent(hasher, event, actionNames);
            hashEvent(legacyHasher, event, actionNames);
        });
        return new HashedInput(hasher.hash().toString(), legacyHasher.hash().toString(), isInLegacyOrder.get());
    }

    private static Hasher createHasher(String replayId) {
        return Hashing.murmur3_128().newHasher().putInt(replayId.length()).putUnencodedChars(replayId);
    }

    private void hashEvent(Hasher hasher, Event event, List<String> actionNames) {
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
    }

    private int getBatchSize() {
        return Math.min(BATCH_SIZE, schema.maxEvents());
    }

    private SendEventsRequest.Builder encodeBatch(String hash, long batchIndex, List<Event> events) {
        var outcomes = new EventOutcomes();
        events.forEach(event -> addOutcome(outcomes, event.getOutcome()));
        SendEventsRequest.Builder batch = outcomes.buildRequest()
                .setBatchId("replay-" + hash + "-" + batchIndex)
                .addAllSkippedActions(skippedActions);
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
        return batch;
    }

    private long countSkippedEvents(List<Event> events) {
        return events.stream()
                .mapToInt(event -> event.getOutcome().actionIndex())
                .filter(action -> action >= 0
                        && skippedActions.contains(schema.getActionNames().get(action)))
                .count();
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

    private record HashedInput(String hash, String legacyHash, boolean isInLegacyOrder) {}

    private record PendingCheck(long index, CompletableFuture<Delivery> delivery) {}

    /** Sends the selected batches with {@code check_only}, in one pass over the events. */
    private final class BatchChecker {
        private final String hash;
        private final LongPredicate isChecked;
        private final List<Event> events = new ArrayList<>();
        private final Queue<PendingCheck> pendingChecks = new ArrayDeque<>();
        private final BitSet knownIndexes = new BitSet();
        private long batchCount;

        BatchChecker(String hash, LongPredicate isChecked) {
            this.hash = hash;
            this.isChecked = isChecked;
        }

        BitSet findKnownBatches() throws IOException {
            history.forEachEvent("Checking", event -> {
                events.add(event);
                if (events.size() == getBatchSize()) {
                    checkBatch();
                }
            });
            if (!events.isEmpty()) {
                checkBatch();
            }
            waitForChecks(0);
            return knownIndexes;
        }

        private void checkBatch() {
            if (isChecked.test(batchCount)) {
                waitForChecks(MAX_PENDING_BATCHES - 1);
                pendingChecks.add(new PendingCheck(
                        batchCount,
                        sender.apply(encodeBatch(hash, batchCount, events)
                                .setCheckOnly(true)
                                .build())));
            }
            batchCount++;
            events.clear();
        }

        private void waitForChecks(int maxPendingCount) {
            while (pendingChecks.size() > maxPendingCount) {
                PendingCheck check = pendingChecks.remove();
                if (check.delivery().join() != Delivery.ABSENT) {
                    knownIndexes.set(Math.toIntExact(check.index()));
                }
            }
        }
    }

    private record PendingBatch(
            long index,
            int eventCount,
            long skippedCount,
            long firstSendMillis,
            CompletableFuture<Delivery> delivery) {}

    private final class Batcher {
        private final String hash;
        private final RateLimiter rateLimiter;
        private final ReplayProgress progress;
        private final LongPredicate wasSavedByOtherReplay;
        private final List<Event> events = new ArrayList<>();
        private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
        private long batchCount;
        private long duplicateCount;
        private long resentCount;
        private long skippedCount;

        Batcher(String hash, RateLimiter rateLimiter, ReplayProgress progress, LongPredicate wasSavedByOtherReplay) {
            this.hash = hash;
            this.rateLimiter = rateLimiter;
            this.progress = progress;
            this.wasSavedByOtherReplay = wasSavedByOtherReplay;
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
            // The last batches may have been skipped.
            progress.recordProgress(batchCount, batchCount, progress.getFirstSendMillis(batchCount));
            return new Result(duplicateCount, resentCount, skippedCount);
        }

        private void sendBatch() throws IOException {
            waitForBatches(MAX_PENDING_BATCHES - 1);
            long index = batchCount;
            // Skipped batches count toward the window, from which a later lookup infers the acknowledged batches.
            if (!pendingBatches.isEmpty() && pendingBatches.element().index() <= index - MAX_PENDING_BATCHES) {
                waitForBatches(pendingBatches.size() - 1);
            }
            boolean isSaved = wasSavedByOtherReplay.test(index);
            if (!isSaved && progress.isSafeToSend(index)) {
                waitForRateLimit();
            }
            // The wait for the rate limit can be long.
            if (isSaved) {
                duplicateCount += events.size();
            } else if (progress.isSafeToSend(index)) {
                long firstSendMillis = progress.getFirstSendMillis(index);
                PendingBatch oldest = pendingBatches.peek();
                progress.recordProgress(
                        oldest == null ? index : oldest.index(),
                        index + 1,
                        oldest == null ? firstSendMillis : oldest.firstSendMillis());
                progress.syncFile();
                pendingBatches.add(new PendingBatch(
                        index,
                        events.size(),
                        countSkippedEvents(events),
                        firstSendMillis,
                        sender.apply(encodeBatch(hash, index, events)
                                .setDeadlineUnixMs(progress.getDeadlineMillis(index))
                                .build())));
            } else if (progress.wasSavedEarlier(index)) {
                duplicateCount += events.size();
            } else if (progress.wasAcknowledgedEarlier(index)) {
                waitForBatches(0);
                throw new IOException(
                        "An earlier replay of this input was acknowledged before a restart or a repair of this cluster, or by a copy with its ID."
                                + " It is too late to detect a repetition within ingest.retry_horizon. Pass --trust-progress if this cluster"
                                + " has the acknowledged events, or a new --replay-id to train all events");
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

        /** A process that ends during this wait must not leave an acknowledged batch recorded as pending. */
        private void waitForRateLimit() throws IOException {
            while (!rateLimiter.tryAcquire(events.size(), ACKNOWLEDGEMENT_POLL_INTERVAL)) {
                sleep.accept(ACKNOWLEDGEMENT_POLL_INTERVAL);
                waitForBatches(MAX_PENDING_BATCHES);
            }
        }

        /** A batch that an earlier run has saved need not be acknowledged again once it is too late to send it. */
        private Delivery waitForDelivery(PendingBatch batch) {
            try {
                return batch.delivery().join();
            } catch (CompletionException error) {
                if (progress.wasSavedEarlier(batch.index()) && !progress.isSafeToSend(batch.index())) {
                    return Delivery.DUPLICATE;
                }
                throw error;
            }
        }

        /** Also removes the batches that have finished, so that the recorded progress is recent. */
        private void waitForBatches(int maxPendingCount) throws IOException {
            while (pendingBatches.size() > maxPendingCount
                    || (!pendingBatches.isEmpty()
                            && pendingBatches.element().delivery().isDone())) {
                PendingBatch batch = pendingBatches.remove();
                Delivery delivery = waitForDelivery(batch);
                if (delivery == Delivery.DUPLICATE && !progress.wasSentEarlier(batch.index())) {
                    progress.markUnrecordedBatches(batch.index() + 1);
                }
                if (delivery == Delivery.DUPLICATE
                        || (delivery == Delivery.RESENT && progress.wasSavedEarlier(batch.index()))) {
                    duplicateCount += batch.eventCount();
                } else {
                    skippedCount += batch.skippedCount();
                    resentCount += delivery == Delivery.RESENT ? batch.eventCount() - batch.skippedCount() : 0;
                }
                progress.recordProgress(
                        batch.index() + 1,
                        batchCount,
                        Objects.requireNonNullElse(pendingBatches.peek(), batch).firstSendMillis());
            }
        }
    }
}
