package dev.tuvalu.testkit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.PeerRequirement;
import dev.tuvalu.core.runtime.StreamListener;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of a stream, with the behavior of TCP: a lost message is sent again, messages are delivered in order, and an
 * end whose message stays undelivered closes without telling the other.
 */
final class SimulatedStream<S extends MessageLite, R> implements MessageStream<S> {
    static final Duration RETRANSMISSION_DELAY = Duration.ofMillis(200);
    private static final int MAX_ATTEMPTS = 10;

    /** What both ends of a stream share. While {@code isDropped}, every message is lost. */
    record Channel(SimulatedNetwork network, String methodName, int openerMaxVersion, BooleanSupplier isDropped) {}

    private final Channel channel;
    private final String address;
    private final Map<Long, Runnable> arrivals = new HashMap<>();
    private @Nullable SimulatedStream<?, S> peer;
    private @Nullable SimulatedTransport transport;
    private StreamListener<R> listener = new ClosedStream<>();
    private long sentCount;
    private long deliveredCount;
    private boolean closed;

    SimulatedStream(Channel channel, String address) {
        this.channel = channel;
        this.address = address;
    }

    void setPeer(SimulatedStream<?, S> newPeer) {
        peer = newPeer;
    }

    /** Ties this end to one start of a process. */
    void bindTransport(SimulatedTransport owner) {
        transport = owner;
        owner.getStreams().add(this);
    }

    boolean isRefused(PeerRequirement requirement) {
        return requirement.isRefused(channel.openerMaxVersion(), channel.methodName());
    }

    void setListener(StreamListener<R> newListener) {
        listener = newListener;
    }

    /** Sends the opening message; {@code onArrival} binds the peer or closes it. */
    void sendOpening(int sizeBytes, Runnable onArrival) {
        sendSegment(sentCount++, sizeBytes, onArrival, MAX_ATTEMPTS);
    }

    @Override
    public void send(S message) {
        SimulatedStream<?, S> target = requireNonNull(peer);
        if (!closed) {
            sendSegment(
                    sentCount++,
                    channel.network().measureMessage(channel.methodName(), message),
                    () -> target.deliverMessage(message),
                    MAX_ATTEMPTS);
        }
    }

    @Override
    public void close(String reason) {
        if (!closed) {
            markClosed();
            sendSegment(sentCount++, 0, () -> requireNonNull(peer).deliverClose(reason), MAX_ATTEMPTS);
        }
    }

    private void sendSegment(long sequence, int sizeBytes, Runnable delivery, int attemptCount) {
        SimulatedStream<?, S> target = requireNonNull(peer);
        Runnable onLoss = () -> channel.network().getSimulator().schedule(RETRANSMISSION_DELAY, () -> {
            if (attemptCount > 1) {
                sendSegment(sequence, sizeBytes, delivery, attemptCount - 1);
            } else {
                deliverClose("Connection timed out");
            }
        });
        if (channel.isDropped().getAsBoolean()) {
            onLoss.run();
        } else {
            channel.network()
                    .sendMessage(
                            address,
                            target.address,
                            channel.methodName(),
                            sizeBytes,
                            () -> target.acceptSegment(sequence, delivery),
                            onLoss);
        }
    }

    private void acceptSegment(long sequence, Runnable delivery) {
        arrivals.put(sequence, delivery);
        for (Runnable next = arrivals.remove(deliveredCount); next != null; next = arrivals.remove(deliveredCount)) {
            deliveredCount++;
            next.run();
        }
    }

    private void deliverMessage(R message) {
        if (!closed) {
            requireNonNull(transport).getIoLoop().execute(() -> listener.handleMessage(message));
        } else {
            // A reset, which unlike a close may overtake messages and is not repeated.
            SimulatedStream<?, S> sender = requireNonNull(peer);
            channel.network()
                    .sendMessage(
                            address,
                            sender.address,
                            channel.methodName(),
                            0,
                            () -> sender.deliverClose("Connection reset"));
        }
    }

    private void deliverClose(String reason) {
        if (!closed && transport != null) {
            markClosed();
            transport.getIoLoop().execute(() -> listener.handleClose(reason));
        }
    }

    private void markClosed() {
        closed = true;
        if (transport != null) {
            transport.getStreams().remove(this);
        }
    }
}
