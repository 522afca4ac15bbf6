package dev.tuvalu.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.MessageLite;
import dev.tuvalu.core.cluster.Zones;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.PeerRequirement;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Transport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Counts the message bytes of the calls and streams that this node opens to members in other zones, in both directions.
 * The other end does not count them, so the sum over all nodes has each byte once. Thread-safe.
 */
final class CrossZoneMeter implements Transport {
    private final Transport transport;
    private final String ownZone;
    private final Map<TrafficClass, Counter> counters;
    private volatile Set<String> otherZoneAddresses = Set.of();

    CrossZoneMeter(Transport transport, MeterRegistry registry, String ownZone) {
        this.transport = transport;
        this.counters = Maps.toMap(
                EnumSet.allOf(TrafficClass.class),
                trafficClass -> Counter.builder("tuvalu.cross.zone")
                        .description(
                                "Bytes of the calls and streams that this node opened to other zones, in both directions")
                        .baseUnit("bytes")
                        .tag("class", EnumNames.formatName(trafficClass))
                        .register(registry));
        this.ownZone = ownZone;
    }

    void updateMembers(List<Member> members) {
        otherZoneAddresses = members.stream()
                .filter(member -> Zones.isOtherZone(ownZone, member.getZone()))
                .map(Member::getAddress)
                .collect(Collectors.toUnmodifiableSet());
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> response = transport.call(address, method, request, timeout);
        if (otherZoneAddresses.contains(address)) {
            Counter counter = getCounter(method);
            counter.increment(request.getSerializedSize());
            var _ = response.thenAccept(message -> counter.increment(message.getSerializedSize()));
        }
        return response;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> MessageStream<Q> openStream(
            String address, RpcMethod<Q, R> method, Q firstMessage, StreamListener<R> listener) {
        // A zone changes only at a restart, which ends the stream.
        if (!otherZoneAddresses.contains(address)) {
            return transport.openStream(address, method, firstMessage, listener);
        }
        Counter counter = getCounter(method);
        counter.increment(firstMessage.getSerializedSize());
        return new CountingStream<>(
                transport.openStream(address, method, firstMessage, new CountingListener<>(listener, counter)),
                counter);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void register(
            RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        transport.register(method, handler);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void registerStream(
            RpcMethod<Q, R> method, StreamAcceptor<Q, R> acceptor) {
        transport.registerStream(method, acceptor);
    }

    @Override
    public void setPeerRequirement(PeerRequirement requirement) {
        transport.setPeerRequirement(requirement);
    }

    private Counter getCounter(RpcMethod<?, ?> method) {
        return requireNonNull(counters.get(method.trafficClass()));
    }

    private record CountingStream<M extends MessageLite>(MessageStream<M> stream, Counter counter)
            implements MessageStream<M> {
        @Override
        public void send(M message) {
            counter.increment(message.getSerializedSize());
            stream.send(message);
        }

        @Override
        public void close(String reason) {
            stream.close(reason);
        }
    }

    private record CountingListener<M extends MessageLite>(StreamListener<M> listener, Counter counter)
            implements StreamListener<M> {
        @Override
        public void handleMessage(M message) {
            counter.increment(message.getSerializedSize());
            listener.handleMessage(message);
        }

        @Override
        public void handleClose(String reason) {
            listener.handleClose(reason);
        }
    }
}
