package dev.tuvalu.core.cluster;

import dev.tuvalu.core.proto.EventMessage;
import dev.tuvalu.core.proto.EventRequest;
import dev.tuvalu.core.proto.GetBarrierRequest;
import dev.tuvalu.core.proto.GetBarrierResponse;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;

/** The calls that ingest nodes serve to workers and replicas. */
public final class IngestMethods {
    /** A stream, served by the partition's leader. */
    public static final RpcMethod<EventRequest, EventMessage> FOLLOW_EVENTS =
            new RpcMethod<>("FollowEvents", EventRequest.parser(), EventMessage.parser(), TrafficClass.STREAM);

    /** Served by every ingest node. It causes no append, so an idle partition delays it until its next heartbeat. */
    public static final RpcMethod<GetBarrierRequest, GetBarrierResponse> GET_BARRIER = new RpcMethod<>(
            "GetBarrier", GetBarrierRequest.parser(), GetBarrierResponse.parser(), TrafficClass.CONTROL);

    private IngestMethods() {}
}
