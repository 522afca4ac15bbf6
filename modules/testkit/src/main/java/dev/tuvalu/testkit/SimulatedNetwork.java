package dev.tuvalu.testkit;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Delivers messages between processes after independent random delays, so that they can be reordered. A link is one
 * direction between two processes. A process always reaches itself, and the stores have {@link StoreConditions} of
 * their own.
 */
public final class SimulatedNetwork {
    /** The traffic of one process over all its starts, without the messages that it sends to itself. */
    public record Traffic(long sentMessages, long sentBytes, long receivedMessages, long receivedBytes) {}

    /** Observes each request and response that one process sends to another, also if it is then lost. */
    public interface MessageListener {
        void handleMessage(String source, String target, String methodName, int sizeBytes);
    }

    private static final class Link {
        boolean blocked;
        int maxMessageBytes = Integer.MAX_VALUE;
        long extraDelayNanos;
        long bytesPerSecond = Long.MAX_VALUE;
        long busyUntilNanos;

        /** Queues a message that reaches the link at {@code nowNanos}, and returns how long it takes to pass. */
        long enqueueMessage(long nowNanos, int sizeBytes) {
            busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + sizeBytes * 1_000_000_000L / bytesPerSecond;
            return busyUntilNanos - nowNanos + extraDelayNanos;
        }
    }

    private static final class Endpoint {
        final SimulatedProcess process;
        /** The outgoing links that have conditions, by target. */
        final Map<String, Link> links = new HashMap<>();

        final Link inbound = new Link();
        Predicate<MessageLite> isRequestDropped = _ -> false;
        boolean isolated;
        double retransmissionProbability;
        long sendDelayNanos;
        long sentMessages;
        long sentBytes;
        long receivedMessages;
        long receivedBytes;

        Endpoint(SimulatedProcess process) {
            this.process = process;
        }
    }

    private final Simulator simulator;
    private final Map<String, Endpoint> endpoints = new HashMap<>();
    private long minDelayNanos = 50_000;
    private long maxDelayNanos = 500_000;
    private double lossProbability;
    private MessageListener messageListener = (_, _, _, _) -> {};
    private BiConsumer<String, MessageLite> contentListener = (_, _) -> {};

    SimulatedNetwork(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Sets the range of one-way delays; the default is 0.05 to 0.5 ms. */
    public void setDelayRange(Duration minDelay, Duration maxDelay) {
        minDelayNanos = minDelay.toNanos();
        maxDelayNanos = maxDelay.toNanos();
    }

    public void setMessageListener(MessageListener messageListener) {
        this.messageListener = messageListener;
    }

    /** {@code contentListener} gets the method's name and each message of a call or a stream. */
    public void setContentListener(BiConsumer<String, MessageLite> contentListener) {
        this.contentListener = contentListener;
    }

    /** Reports a message that is about to be sent, and returns its size. */
    int measureMessage(String methodName, MessageLite message) {
        contentListener.accept(methodName, message);
        return message.getSerializedSize();
    }

    public void setLossProbability(double lossProbability) {
        this.lossProbability = lossProbability;
    }

    /** Drops or restores the messages from {@code source} to {@code target}, including those in transit. */
    public void setBlocked(SimulatedProcess source, SimulatedProcess target, boolean blocked) {
        getLink(source, target).blocked = blocked;
    }

    /** Drops or restores the messages between two processes in both directions. */
    public void setPartitioned(SimulatedProcess first, SimulatedProcess second, boolean partitioned) {
        setBlocked(first, second, partitioned);
        setBlocked(second, first, partitioned);
    }

    /** Drops the messages from {@code source} to {@code target} that exceed {@code maxBytes}, as a path with a wrong MTU does. */
    public void dropLargeMessages(SimulatedProcess source, SimulatedProcess target, int maxBytes) {
        getLink(source, target).maxMessageBytes = maxBytes;
    }

    /** Drops or restores the messages between {@code process} and every other process. */
    public void setIsolated(SimulatedProcess process, boolean isolated) {
        getEndpoint(process.getName()).isolated = isolated;
    }

    public void setExtraDelay(SimulatedProcess source, SimulatedProcess target, Duration extraDelay) {
        getLink(source, target).extraDelayNanos = extraDelay.toNanos();
    }

    /** Delays every message that {@code source} sends to another process. */
    public void setSendDelay(SimulatedProcess source, Duration delay) {
        getEndpoint(source.getName()).sendDelayNanos = delay.toNanos();
    }

    /** Loses packets of {@code source} below the transport, so that their messages arrive after a retransmission. */
    public void setPacketLoss(SimulatedProcess source, double probability) {
        getEndpoint(source.getName()).retransmissionProbability = probability;
    }

    /** Limits a link's rate; its messages queue behind each other. */
    public void setBandwidth(SimulatedProcess source, SimulatedProcess target, long bytesPerSecond) {
        getLink(source, target).bytesPerSecond = bytesPerSecond;
    }

    /** Limits the rate at which a process receives; the messages of all senders queue behind each other. */
    public void setReceiveBandwidth(SimulatedProcess process, long bytesPerSecond) {
        getEndpoint(process.getName()).inbound.bytesPerSecond = bytesPerSecond;
    }

    /** Drops the requests of {@code source} that match {@code isDropped}, and all messages of the streams that they opened. */
    public void dropRequests(SimulatedProcess source, Predicate<MessageLite> isDropped) {
        getEndpoint(source.getName()).isRequestDropped = isDropped;
    }

    /** Ends message loss and removes the conditions of every link and process. */
    public void heal() {
        lossProbability = 0;
        for (Endpoint endpoint : endpoints.values()) {
            endpoint.isolated = false;
            endpoint.sendDelayNanos = 0;
            endpoint.retransmissionProbability = 0;
            endpoint.isRequestDropped = _ -> false;
            endpoint.inbound.bytesPerSecond = Long.MAX_VALUE;
            endpoint.links.clear();
        }
    }

    public Traffic getTraffic(SimulatedProcess process) {
        Endpoint endpoint = getEndpoint(process.getName());
        return new Traffic(
                endpoint.sentMessages, endpoint.sentBytes, endpoint.receivedMessages, endpoint.receivedBytes);
    }

    void addProcess(SimulatedProcess process) {
        if (endpoints.putIfAbsent(process.getName(), new Endpoint(process)) != null) {
            throw new IllegalArgumentException("Duplicate process: name=" + process.getName());
        }
    }

    SimulatedProcess getProcess(String address) {
        return getEndpoint(address).process;
    }

    boolean isRequestDropped(String sourceAddress, MessageLite request) {
        return getEndpoint(sourceAddress).isRequestDropped.test(request);
    }

    Simulator getSimulator() {
        return simulator;
    }

    void sendMessage(String sourceAddress, String targetAddress, String methodName, int sizeBytes, Runnable delivery) {
        sendMessage(sourceAddress, targetAddress, methodName, sizeBytes, delivery, () -> {});
    }

    /** Runs {@code delivery} when the message arrives, or {@code onLoss}. A message to an unknown address is lost. */
    void sendMessage(
            String sourceAddress,
            String targetAddress,
            String methodName,
            int sizeBytes,
            Runnable delivery,
            Runnable onLoss) {
        Endpoint source = endpoints.get(sourceAddress);
        Endpoint target = endpoints.get(targetAddress);
        if (source == null || target == null) {
            onLoss.run();
            return;
        }
        if (sourceAddress.equals(targetAddress)) {
            simulator.scheduleNanos(0, delivery);
            return;
        }
        messageListener.handleMessage(sourceAddress, targetAddress, methodName, sizeBytes);
        source.sentMessages++;
        source.sentBytes += sizeBytes;
        Link link = source.links.get(targetAddress);
        if (!isConnected(source, target)
                || (link != null && sizeBytes > link.maxMessageBytes)
                || simulator.drawBoolean(lossProbability)) {
            onLoss.run();
            return;
        }
        long delayNanos = simulator.getRandom().nextLong(minDelayNanos, maxDelayNanos + 1);
        delayNanos += source.sendDelayNanos;
        if (source.retransmissionProbability > 0 && simulator.drawBoolean(source.retransmissionProbability)) {
            delayNanos += SimulatedStream.RETRANSMISSION_DELAY.toNanos();
        }
        if (link != null) {
            delayNanos += link.enqueueMessage(simulator.getNanos(), sizeBytes);
        }
        delayNanos += target.inbound.enqueueMessage(simulator.getNanos(), sizeBytes);
        simulator.scheduleNanos(delayNanos, () -> {
            if (isConnected(source, target)) {
                target.receivedMessages++;
                target.receivedBytes += sizeBytes;
                delivery.run();
            } else {
                onLoss.run();
            }
        });
    }

    private static boolean isConnected(Endpoint source, Endpoint target) {
        Link link = source.links.get(target.process.getName());
        return !source.isolated && !target.isolated && (link == null || !link.blocked);
    }

    private Link getLink(SimulatedProcess source, SimulatedProcess target) {
        return getEndpoint(source.getName()).links.computeIfAbsent(target.getName(), _ -> new Link());
    }

    private Endpoint getEndpoint(String address) {
        return Objects.requireNonNull(endpoints.get(address), address);
    }
}
