package dev.tuvalu.core.cluster;

import com.google.common.collect.Comparators;
import com.google.protobuf.MessageLite;
import dev.tuvalu.api.Backoff;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Timing;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The calling end of successive streams of one method, of which at most one is open. A stream fails when it closes or
 * when no message arrives within a timeout. The timeout grows while timeouts recur, so that the messages
 * on a slow link are eventually received. The failure detector learns of a silent link after the shortest timeout. Confined to its loop.
 */
public final class StreamClient<Q extends MessageLite, R extends MessageLite> {
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(4);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration TIMEOUT_MEMORY = MAX_TIMEOUT.multipliedBy(3);

    private final EventLoop loop;
    private final Cluster cluster;
    private final RpcMethod<Q, R> method;
    private final Consumer<R> onMessage;
    private final Runnable onFailure;
    private final Backoff retryDelays;
    private final Backoff timeouts;
    private Scope attempt;
    private MessageStream<Q> stream = new ClosedStream<>();
    private String node = "";
    private Duration timeout;
    private long lastMessageNanos;
    private long timedOutNanos;

    /** Creates a client without a stream. The stream is already closed when {@code onFailure} runs. */
    public StreamClient(
            EventLoop loop, Cluster cluster, RpcMethod<Q, R> method, Consumer<R> onMessage, Runnable onFailure) {
        this.loop = loop;
        this.cluster = cluster;
        this.method = method;
        this.onMessage = onMessage;
        this.onFailure = onFailure;
        this.retryDelays = new Backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY, loop.getRandom());
        this.timeouts = new Backoff(Timing.MIN_STREAM_TIMEOUT.multipliedBy(2), MAX_TIMEOUT, loop.getRandom());
        this.attempt = new Scope(loop);
        this.timeout = Timing.MIN_STREAM_TIMEOUT;
    }

    /** Returns the peer of the open stream, or the empty string. */
    public String getNode() {
        return node;
    }

    /** Returns a scope that is cancelled when the next stream opens, or when this client closes. */
    public EventLoop getAttempt() {
        return attempt;
    }

    /** Replaces the open stream or the pending retry. */
    public void open(String newNode, Q firstMessage) {
        close();
        node = newNode;
        lastMessageNanos = loop.getNanos();
        stream = cluster.openStream(
                node, method, firstMessage, StreamListener.runOnLoop(attempt, this::handleMessage, _ -> failStream()));
        attempt.schedule(Timing.MIN_STREAM_TIMEOUT, this::checkTimeout);
    }

    public void send(Q message) {
        stream.send(message);
    }

    /** Closes the open stream, and cancels the pending retry. */
    public void close() {
        attempt.cancel();
        attempt = new Scope(loop);
        stream.close("the caller closed the stream");
        stream = new ClosedStream<>();
        node = "";
    }

    /** Closes the open stream, and runs {@code retry} after a backoff. */
    public void scheduleRetry(Runnable retry) {
        close();
        attempt.schedule(retryDelays.nextDelay(), retry);
    }

    /** Records that the stream is of use, so that the next retry is prompt. */
    public void resetBackoff() {
        retryDelays.reset();
    }

    private void handleMessage(R message) {
        lastMessageNanos = loop.getNanos();
        if (lastMessageNanos - timedOutNanos > TIMEOUT_MEMORY.toNanos()) {
            timeouts.reset();
            timeout = Timing.MIN_STREAM_TIMEOUT;
        }
        onMessage.accept(message);
    }

    private void checkTimeout() {
        Duration silence = Duration.ofNanos(loop.getNanos() - lastMessageNanos);
        if (silence.compareTo(Timing.MIN_STREAM_TIMEOUT) < 0) {
            attempt.schedule(Timing.MIN_STREAM_TIMEOUT.minus(silence), this::checkTimeout);
        } else if (silence.compareTo(timeout) < 0) {
            cluster.reportFailure(node);
            attempt.schedule(Comparators.min(Timing.MIN_STREAM_TIMEOUT, timeout.minus(silence)), this::checkTimeout);
        } else {
            timeout = timeouts.nextDelay();
            timedOutNanos = loop.getNanos();
            failStream();
        }
    }

    private void failStream() {
        cluster.reportFailure(node);
        close();
        onFailure.run();
    }
}
