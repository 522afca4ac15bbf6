package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.tuvalu.api.Limits;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Groups single events into batches. A batch is sent when it is full, or when its first event is as old as linger. */
public final class EventSender implements AutoCloseable {
    /** Flushes wait for {@code reported}, which completes only after every caller's copy of {@code token}. */
    private record Batch(EventBatchBuilder events, CompletableFuture<Token> token, CompletableFuture<Token> reported) {}

    private final TuvaluClient client;
    private final List<String> features;
    private final Set<String> actions;
    private final int maxBatchEvents;
    private final long lingerNanos;
    private final Set<Batch> unacknowledged = ConcurrentHashMap.newKeySet();
    private @Nullable Batch openBatch;
    private boolean closed;

    /** Creates a sender whose events list their IDs in the order of {@code features}. It does not own the client. */
    public EventSender(TuvaluClient client, List<String> features, int maxBatchEvents, Duration linger) {
        checkArgument(
                maxBatchEvents >= 1 && maxBatchEvents <= Limits.MAX_EVENTS,
                "maxBatchEvents is %s; expected 1 to %s",
                maxBatchEvents,
                Limits.MAX_EVENTS);
        checkArgument(!linger.isNegative(), "linger is %s; expected at least zero", linger);
        Topology topology = client.getTopology();
        List<String> expectedFeatures = topology.getFeaturesList().stream()
                .map(Topology.Feature::getName)
                .toList();
        checkArgument(
                features.size() == expectedFeatures.size() && features.containsAll(expectedFeatures),
                "features is %s; expected %s in any order",
                features,
                expectedFeatures);
        this.client = client;
        this.features = List.copyOf(features);
        // A cluster of release 0.1.0 lists no limit.
        this.maxBatchEvents =
                topology.getMaxEvents() == 0 ? maxBatchEvents : Math.min(maxBatchEvents, topology.getMaxEvents());
        actions = new TreeSet<>(topology.getActionLabelsMap().keySet());
        lingerNanos = linger.toNanos();
    }

    /**
     * Adds an event to the open batch. The result is a token that covers the event, once the batch is saved.
     *
     * @throws IllegalArgumentException for an invalid event, which would otherwise fail the other callers' events too
     */
    public CompletableFuture<Token> sendEvent(String action, long... ids) {
        checkArgument(actions.contains(action), "action is \"%s\"; expected one of %s", action, actions);
        Batch batch;
        boolean isFull;
        synchronized (this) {
            checkState(!closed, "The sender is closed");
            if (openBatch == null) {
                openBatch = createBatch(new EventBatchBuilder(features).addEvent(action, ids));
            } else {
                openBatch.events().addEvent(action, ids);
            }
            batch = openBatch;
            isFull = batch.events().getEventCount() == maxBatchEvents && detachBatch(batch);
        }
        if (isFull) {
            sendBatch(batch);
        }
        return batch.token().copy();
    }

    /** Sends the open batch. The result completes when every unacknowledged event is saved or has failed. */
    public CompletableFuture<Void> flushEvents() {
        CompletableFuture<Void> result;
        Batch batch;
        synchronized (this) {
            result = CompletableFuture.allOf(
                    unacknowledged.stream().map(Batch::reported).toArray(CompletableFuture[]::new));
            batch = openBatch;
            openBatch = null;
        }
        if (batch != null) {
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

    private Batch createBatch(EventBatchBuilder events) {
        var batch = new Batch(events, new CompletableFuture<>(), new CompletableFuture<>());
        client.getRuntime().scheduleTask(lingerNanos, () -> {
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
        }
        return isOpen;
    }

    private void sendBatch(Batch batch) {
        var unused = client.sendEvents(batch.events().build(UUID.randomUUID().toString()))
                .thenApply(response -> Token.parse(response.getToken(), "token"))
                .whenComplete((token, error) -> {
                    if (error == null) {
                        batch.token().complete(token);
                        batch.reported().complete(token);
                    } else {
                        batch.token().completeExceptionally(error);
                        batch.reported().completeExceptionally(error);
                    }
                    unacknowledged.remove(batch);
                });
    }
}
