package dev.tuvalu.controller.membership;

import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.controller.proto.HeartbeatResponse;
import dev.tuvalu.core.cluster.ClusterClock;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Responds to heartbeats. Each response is held until the node's next heartbeat or this controller's next placement, so
 * a placement reaches every node at once, also from a controller that has just taken over.
 */
public final class HeartbeatResponder {
    public static final RpcMethod<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
            new RpcMethod<>("Heartbeat", HeartbeatRequest.parser(), HeartbeatResponse.parser(), TrafficClass.CONTROL);

    private record HeldResponse(long nodeVersion, long receivedNanos, CompletableFuture<HeartbeatResponse> future) {}

    private final EventLoop loop;
    private final ClusterClock clock;
    private final MembershipClient membership;
    private final BooleanSupplier isActing;
    private final BooleanSupplier isClusterBusy;
    private final Map<String, HeldResponse> heldResponses = new LinkedHashMap<>();

    /** Fixed while this controller acts, because it would otherwise follow its own estimates. */
    private OptionalLong clockOffsetNanos = OptionalLong.empty();

    public HeartbeatResponder(
            EventLoop loop,
            ClusterClock clock,
            MembershipClient membership,
            BooleanSupplier isActing,
            BooleanSupplier isClusterBusy) {
        this.loop = loop;
        this.clock = clock;
        this.membership = membership;
        this.isActing = isActing;
        this.isClusterBusy = isClusterBusy;
    }

    public void respondToHeartbeat(
            HeartbeatRequest request, long receivedNanos, CompletableFuture<HeartbeatResponse> future) {
        HeldResponse previous = heldResponses.remove(request.getMember().getName());
        if (previous != null) {
            sendResponse(new HeldResponse(Long.MAX_VALUE, previous.receivedNanos(), previous.future()));
        }
        var response = new HeldResponse(request.getPlacementVersion(), receivedNanos, future);
        if (request.getPlacementVersion() == membership.getPlan().getVersion()) {
            heldResponses.put(request.getMember().getName(), response);
        } else {
            sendResponse(response);
        }
    }

    public void sendHeldResponses() {
        heldResponses.values().forEach(this::sendResponse);
        heldResponses.clear();
    }

    private void sendResponse(HeldResponse held) {
        long version = membership.getPlan().getVersion();
        if (!isActing.getAsBoolean()) {
            clockOffsetNanos = OptionalLong.empty();
        } else if (clockOffsetNanos.isEmpty()) {
            clockOffsetNanos = OptionalLong.of(clock.computeTakeoverOffset(loop.getNanos(), loop.getUnixMillis()));
        }
        HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder()
                .setClusterId(membership.getClusterId())
                .setVersions(membership.getVersions())
                .setActing(clockOffsetNanos.isPresent())
                .setClusterBusy(isClusterBusy.getAsBoolean())
                .setPlacementVersion(version)
                .setReceivedNanos(held.receivedNanos() + clockOffsetNanos.orElse(0))
                .setHeldNanos(loop.getNanos() - held.receivedNanos());
        if (version > held.nodeVersion()) {
            response.setStoredPlan(membership.getStoredPlan());
        }
        held.future().complete(response.build());
    }
}
