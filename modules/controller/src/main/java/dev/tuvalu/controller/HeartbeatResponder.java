package dev.tuvalu.controller;

import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.controller.proto.HeartbeatResponse;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Answers heartbeats. The acting controller holds each response until the node's next heartbeat or the next placement,
 * so a placement reaches every node without waiting for a heartbeat interval.
 */
final class HeartbeatResponder {
    static final RpcMethod<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
            new RpcMethod<>("Heartbeat", HeartbeatRequest.parser(), HeartbeatResponse.parser(), TrafficClass.CONTROL);

    private record HeldResponse(long nodeVersion, CompletableFuture<HeartbeatResponse> future) {}

    private final MembershipClient membership;
    private final BooleanSupplier isActing;
    private final Map<String, HeldResponse> heldResponses = new LinkedHashMap<>();

    HeartbeatResponder(MembershipClient membership, BooleanSupplier isActing) {
        this.membership = membership;
        this.isActing = isActing;
    }

    void answerHeartbeat(HeartbeatRequest request, CompletableFuture<HeartbeatResponse> future) {
        HeldResponse previous = heldResponses.remove(request.getMember().getName());
        if (previous != null) {
            sendResponse(previous);
        }
        var response = new HeldResponse(request.getPlacementVersion(), future);
        if (isActing.getAsBoolean()
                && request.getPlacementVersion() == membership.getPlan().getVersion()) {
            heldResponses.put(request.getMember().getName(), response);
        } else {
            sendResponse(response);
        }
    }

    void sendHeldResponses() {
        heldResponses.values().forEach(this::sendResponse);
        heldResponses.clear();
    }

    private void sendResponse(HeldResponse held) {
        long version = membership.getPlan().getVersion();
        HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder()
                .setClusterId(membership.getClusterId())
                .setActing(isActing.getAsBoolean())
                .setPlacementVersion(version);
        if (version > held.nodeVersion()) {
            response.setStoredPlan(membership.getStoredPlan());
        }
        held.future().complete(response.build());
    }
}
