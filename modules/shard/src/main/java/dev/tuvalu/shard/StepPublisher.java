package dev.tuvalu.shard;

import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.log.EntryWindow;
import dev.tuvalu.shard.ShardCopy.TimedStep;
import dev.tuvalu.shard.proto.FollowRequest;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.shard.proto.StepMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Streams the steps of one copy's window to its followers. Each follower grants its own credit, so a slow one holds no
 * memory here and delays no other. Confined to the copy's loop.
 */
public final class StepPublisher {
    /** If every replica could fall back to the owner, they would starve its children, and with them the whole tree. */
    private static final int MAX_FALLBACK_FOLLOWERS = 2;

    public static final StepMessage NOT_IN_MEMORY =
            StepMessage.newBuilder().setNotInMemory(true).build();

    /** One follower's stream. */
    public static final class Subscriber {
        private final FollowRequest request;
        private final MessageStream<StepMessage> stream;

        /** The version that the follower will have after the sent steps; empty until its first step is known. */
        private OptionalLong version;

        private long creditBytes;

        /** The follower's clock minus this node's, apart from the transit time; empty once it has been echoed. */
        private OptionalLong echoOffsetNanos = OptionalLong.empty();

        public Subscriber(FollowRequest request, MessageStream<StepMessage> stream) {
            this.request = request;
            this.stream = stream;
            this.version =
                    request.hasAfterVersion() ? OptionalLong.of(request.getAfterVersion()) : OptionalLong.empty();
        }
    }

    private final ShardCopy copy;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private volatile List<String> relayPath = List.of();

    StepPublisher(ShardCopy copy) {
        this.copy = copy;
    }

    /** Returns the followers through which the latest step has passed, this one last. Thread-safe. */
    public List<String> getRelayPath() {
        return relayPath;
    }

    public void setRelayPath(List<String> relayPath) {
        this.relayPath = relayPath;
    }

    public void addSubscriber(Subscriber subscriber) {
        long fallbackCount = subscribers.stream()
                .filter(other -> other.request.getIsFallback())
                .count();
        // A follower with a gap never stays, and must learn that it needs the delta log.
        boolean hasGap =
                subscriber.version.orElse(Long.MAX_VALUE) < copy.getWindow().getStartOffset();
        if (subscriber.request.getIsFallback() && fallbackCount >= MAX_FALLBACK_FOLLOWERS && !hasGap) {
            subscriber.stream.close(
                    "shard %d has %d followers from outside its relay tree".formatted(copy.getShard(), fallbackCount));
        } else {
            subscribers.add(subscriber);
            addCredit(subscriber, subscriber.request);
        }
    }

    public void removeSubscriber(Subscriber subscriber) {
        subscribers.remove(subscriber);
    }

    public void addCredit(Subscriber subscriber, FollowRequest request) {
        subscriber.creditBytes += request.getCreditBytes();
        subscriber.echoOffsetNanos =
                OptionalLong.of(request.getSentNanos() - copy.getLoop().getNanos());
        if (subscribers.contains(subscriber) && !sendSteps(subscriber)) {
            subscribers.remove(subscriber);
        }
    }

    /** Returns the next steps after {@code version} for a replica; none unless the window has the first. */
    public List<Step> readSteps(long version) {
        EntryWindow<TimedStep> window = copy.getWindow();
        if (version < window.getStartOffset() || version >= window.getEndOffset()) {
            return List.of();
        }
        return window.readEntries(version, ShardMethods.MAX_FETCH_BYTES).stream()
                .map(timed -> ShardFormat.selectColumns(timed.step(), /* withOptimizer= */ false))
                .toList();
    }

    /** Called after each change of the window. */
    void publishSteps() {
        subscribers.removeIf(subscriber -> !sendSteps(subscriber));
    }

    /** Returns false if the stream has ended, which the follower then closes. */
    private boolean sendSteps(Subscriber subscriber) {
        EntryWindow<TimedStep> window = copy.getWindow();
        if (subscriber.version.isEmpty() && window.getStartOffset() == window.getEndOffset()) {
            // The source may be starting too; if every unset copy left it at once, they would flood the fallbacks.
            return true;
        }
        long version = subscriber.version.orElse(window.getEndOffset() - 1);
        if (copy.isUnset() || version < window.getStartOffset()) {
            subscriber.stream.send(NOT_IN_MEMORY);

            return false;
        }
        while (subscriber.creditBytes > 0 && version < window.getEndOffset()) {
            StepMessage message = buildMessage(subscriber, window.readEntries(version, ShardMethods.MAX_FETCH_BYTES));
            version += message.getStepsCount();
            subscriber.creditBytes -= message.getSerializedSize();
            subscriber.stream.send(message);
        }
        subscriber.version = OptionalLong.of(version);
        return true;
    }

    private StepMessage buildMessage(Subscriber subscriber, List<TimedStep> steps) {
        long nowNanos = copy.getLoop().getNanos();
        var message = StepMessage.newBuilder().addAllRelayPath(relayPath);
        for (TimedStep timed : steps) {
            message.addSteps(ShardFormat.selectColumns(timed.step(), subscriber.request.getWithOptimizer()))
                    .addStepAgeMicros(TimeUnit.NANOSECONDS.toMicros(nowNanos - timed.commitNanos()));
        }
        subscriber.echoOffsetNanos.ifPresent(offsetNanos -> message.setEchoNanos(nowNanos + offsetNanos));
        subscriber.echoOffsetNanos = OptionalLong.empty();
        return message.build();
    }
}
