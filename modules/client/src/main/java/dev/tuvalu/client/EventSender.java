package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Topology;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Groups single events into batches. A batch is sent when it is full, or when its first event is as old as linger. */
public final class EventSender implements AutoCloseable {
    /** Not a record, because it changes while it is an element of a hash set. */
    private static final class Batch {
        final EventBatchBuilder events;
        final Map<String, CompletableFuture<Token>> tokensByAction = new HashMap<>();

        /** Flushes wait for this, which completes only after every caller's copy of its action's token. */
        final CompletableFuture<Void> reported = new CompletableFuture<>();

        Batch(EventBatchBuilder events) {
            this.events = events;
        }
    }

    private final TuvaluClient client;
    private final List<String> features;
    private final Topology topology;
    private final int maxStringIdsPerEvent;
    private final boolean hasNumbers;
    private final int maxBatchEvents;
    private final long lingerNanos;
    private final Set<Batch> unacknowledged = ConcurrentHashMap.newKeySet();
    private @Nullable Batch openBatch;
    private ClientRuntime.@Nullable Timer lingerTimer;
    private boolean closed;

    /** Creates a sender whose events list their IDs in the order of {@code features}. That list may omit optional features. The sender does not own the client. */
    public EventSender(TuvaluClient client, List<String> features, int maxBatchEvents, Duration linger) {
        checkArgument(
                maxBatchEvents >= 1 && maxBatchEvents <= Limits.MAX_EVENTS,
                "maxBatchEvents is %s; expected 1 to %s",
                maxBatchEvents,
                Limits.MAX_EVENTS);
        checkArgument(!linger.isNegative(), "linger is %s; expected at least zero", linger);
        topology = client.getTopology();
        checkFeatures(topology, features);
        this.client = client;
        this.features = List.copyOf(features);
        maxStringIdsPerEvent = topology.getFeaturesList().stream()
                .filter(feature -> feature.getStringIds() && features.contains(feature.getName()))
                .mapToInt(feature -> Math.max(1, feature.getMaxIds()))
                .sum();
        hasNumbers = topology.getFeaturesList().stream()
                .anyMatch(feature -> feature.getNumeric() && features.contains(feature.getName()));
        // The longest string IDs may fill half of a message.
        int maxMessageEvents =
                Limits.MAX_REQUEST_BYTES / 2 / Math.max(1, maxStringIdsPerEvent * Limits.MAX_STRING_ID_BYTES);
        this.maxBatchEvents = Ints.min(maxBatchEvents, topology.getMaxEvents(), maxMessageEvents);
        lingerNanos = linger.toNanos();
    }

    /**
     * Adds an event to the open batch. The result is a token that covers the event, once the batch is saved, or a
     * {@link FailedBatchException}.
     *
     * @throws IllegalArgumentException for an invalid event, which would otherwise fail the other callers' events too
     */
    public CompletableFuture<Token> sendEvent(String action, long... ids) {
        checkAction(action);
        checkArgument(maxStringIdsPerEvent == 0, "A feature has string IDs; expected a LabeledEvent");
        checkArgument(!hasNumbers, "A feature has type = number; expected a LabeledEvent");
        return addToBatch(action, events -> events.addEvent(action, ids));
    }

    /** Like {@link #sendEvent(String, long...)}, for an event with lists, missing values, string IDs, labels or a weight. */
    public CompletableFuture<Token> sendEvent(LabeledEvent event) {
        if (event.labels().isEmpty()) {
            checkAction(event.action());
        }
        checkObjectives("labels", event.labels());
        checkObjectives("weights", event.weights());
        event.labels().forEach(this::checkLabel);
        topology.getFeaturesList()
                .forEach(feature -> checkValue(feature, event.values().getColumn(feature.getName())));
        return addToBatch(event.action(), events -> events.addEvent(event));
    }

    private CompletableFuture<Token> addToBatch(String action, Consumer<EventBatchBuilder> addEvent) {
        Batch batch;
        boolean isFull;
        CompletableFuture<Token> token;
        synchronized (this) {
            checkState(!closed, "The sender is closed");
            EventBatchBuilder events = openBatch == null ? new EventBatchBuilder(features) : openBatch.events;
            addEvent.accept(events);
            if (openBatch == null) {
                openBatch = createBatch(events);
            }
            batch = openBatch;
            token = batch.tokensByAction
                    .computeIfAbsent(action, ignored -> new CompletableFuture<>())
                    .copy();
            isFull = batch.events.getEventCount() == maxBatchEvents && detachBatch(batch);
        }
        if (isFull) {
            sendBatch(batch);
        }
        return token;
    }

    /** Sends the open batch. The result completes when every unacknowledged event is saved or has failed. */
    public CompletableFuture<Void> flushEvents() {
        CompletableFuture<Void> result;
        Batch batch;
        synchronized (this) {
            result = CompletableFuture.allOf(
                    unacknowledged.stream().map(pending -> pending.reported).toArray(CompletableFuture[]::new));
            batch = openBatch;
        }
        if (batch != null && detachBatch(batch)) {
            sendBatch(batch);
        }
        return result;
    }

    /** Flushes and blocks until every event has its outcome, which is reported by the event's own future. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        flushEvents().exceptionally(ignored -> null).join();
    }

    private static void checkFeatures(Topology topology, List<String> features) {
        List<String> expectedFeatures = topology.getFeaturesList().stream()
                .filter(feature -> !feature.getOptional() || features.contains(feature.getName()))
                .map(Topology.Feature::getName)
                .toList();
        checkArgument(
                features.size() == expectedFeatures.size() && features.containsAll(expectedFeatures),
                "features is %s; expected %s in any order",
                features,
                expectedFeatures);
    }

    private void checkObjectives(String fieldName, Map<String, Float> values) {
        checkArgument(
                topology.getObjectivesList().containsAll(values.keySet()),
                "%s is %s; expected only the objectives %s",
                fieldName,
                values,
                topology.getObjectivesList());
    }

    private void checkLabel(String objective, float label) {
        boolean isAmount = topology.containsMaxValues(objective);
        if (!Limits.isValidLabel(label, isAmount)) {
            throw new IllegalArgumentException("labels.%s is %s; expected %s"
                    .formatted(objective, label, Limits.describeLabelRange(objective, isAmount)));
        }
    }

    private void checkAction(String action) {
        // Unlike the features, the actions can change while the cluster exists.
        Set<String> actions = client.getTopology().getActionLabelsMap().keySet();
        if (!actions.contains(action)) {
            throw new IllegalArgumentException(
                    "action is \"%s\"; expected one of %s".formatted(action, new TreeSet<>(actions)));
        }
    }

    private static void checkValue(Topology.Feature feature, Column value) {
        int idCount = IdColumns.countIds(value);
        int minIdCount = feature.getOptional() || feature.getMaxIds() > 0 ? 0 : 1;
        int maxIdCount = Math.max(1, feature.getMaxIds());
        checkArgument(
                idCount >= minIdCount && idCount <= maxIdCount,
                "%s has %s IDs; expected %s to %s",
                feature.getName(),
                idCount,
                minIdCount,
                maxIdCount);
        checkArgument(
                value.getNumbersCount() == (feature.getNumeric() ? idCount : 0),
                "%s has a value of the wrong type; expected %s",
                feature.getName(),
                feature.getNumeric() ? "a number" : "IDs");
        checkArgument(
                value.getStringIdsCount() == (feature.getStringIds() ? idCount : 0),
                "%s has IDs of the wrong type; expected %s",
                feature.getName(),
                feature.getStringIds() ? "strings" : "integers");
    }

    private Batch createBatch(EventBatchBuilder events) {
        var batch = new Batch(events);
        lingerTimer = client.getRuntime().scheduleTask(lingerNanos, () -> {
            if (detachBatch(batch)) {
                sendBatch(batch);
            }
        });
        unacknowledged.add(batch);
        return batch;
    }

    /** Returns whether the batch was still open, in which case the caller must send it. */
    private synchronized boolean detachBatch(Batch batch) {
        boolean isOpen = batch.equals(openBatch);
        if (isOpen) {
            openBatch = null;
            // The timer's task would keep the batch in memory.
            Objects.requireNonNull(lingerTimer).cancel();
            lingerTimer = null;
        }
        return isOpen;
    }

    /** An action that was removed after its events were added fails only those. */
    private void sendBatch(Batch batch) {
        SendEventsRequest request = batch.events.build(UUID.randomUUID().toString());
        Topology current = client.getTopology();
        Predicate<String> isValid =
                action -> action.equals(EventOutcomes.NO_ACTION) || current.containsActionLabels(action);
        Collection<Map<String, CompletableFuture<Token>>> parts = batch.tokensByAction.entrySet().stream()
                .collect(Collectors.groupingBy(
                        entry -> isValid.test(entry.getKey()),
                        Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
                .values();
        CompletableFuture<?>[] reports = parts.stream()
                .map(tokens -> sendRequest(
                        parts.size() == 1 ? request : BatchFilter.selectEvents(request, tokens::containsKey), tokens))
                .toArray(CompletableFuture[]::new);
        var unused = CompletableFuture.allOf(reports).whenComplete((ignored, error) -> {
            // A flush that follows this batch's failure must not report it again.
            unacknowledged.remove(batch);
            if (error == null) {
                batch.reported.complete(null);
            } else {
                batch.reported.completeExceptionally(Objects.requireNonNull(error.getCause()));
            }
        });
    }

    /**
     * The result completes after the tokens, with their failure. The cluster knows of a removed action before the client does, so an
     * invalid request is sent again as one request per action, unless an attempt may have been saved.
     */
    private CompletableFuture<Void> sendRequest(
            SendEventsRequest request, Map<String, CompletableFuture<Token>> tokensByAction) {
        var attempts = new AttemptListener();
        return client.sendEvents(request, attempts)
                .thenApply(response -> Token.parse(response.getToken(), "token"))
                .thenAccept(token -> tokensByAction.values().forEach(future -> future.complete(token)))
                .exceptionallyCompose(error -> {
                    // thenApply wraps each error in a CompletionException.
                    var failure = new FailedBatchException(request, Objects.requireNonNull(error.getCause()));
                    if (attempts.isInvalid && !attempts.mayBeSaved && tokensByAction.size() > 1) {
                        return CompletableFuture.allOf(tokensByAction.entrySet().stream()
                                .map(entry -> sendRequest(
                                        BatchFilter.selectEvents(request, entry.getKey()::equals),
                                        Map.ofEntries(entry)))
                                .toArray(CompletableFuture[]::new));
                    }
                    tokensByAction.values().forEach(future -> future.completeExceptionally(failure));
                    throw failure;
                });
    }

    private static final class AttemptListener implements CallListener {
        private volatile boolean isInvalid;
        private volatile boolean mayBeSaved;

        @Override
        public void recordHedge() {
            mayBeSaved = true;
        }

        @Override
        public void recordFailedAttempt(ErrorCode code) {
            if (code == ErrorCode.INVALID_ARGUMENT) {
                isInvalid = true;
            } else if (code != ErrorCode.OVERLOADED) {
                mayBeSaved = true;
            }
        }
    }
}
