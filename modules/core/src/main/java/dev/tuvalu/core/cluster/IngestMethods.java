package dev.tuvalu.core.cluster;

import dev.tuvalu.core.proto.FetchEventsRequest;
import dev.tuvalu.core.proto.FetchEventsResponse;
import dev.tuvalu.core.proto.GetBarrierRequest;
import dev.tuvalu.core.proto.GetBarrierResponse;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;

/** The calls that ingest nodes serve to workers and replicas. */
public final class IngestMethods {
    /** Served by the partition's leader. */
    public static final RpcMethod<FetchEventsRequest, FetchEventsResponse> FETCH_EVENTS = new RpcMethod<>(
            "FetchEvents", FetchEventsRequest.parser(), FetchEventsResponse.parser(), TrafficClass.STREAM);

    /** Served by every ingest node. */
    public static final RpcMethod<GetBarrierRequest, GetBarrierResponse> GET_BARRIER = new RpcMethod<>(
            "GetBarrier", GetBarrierRequest.parser(), GetBarrierResponse.parser(), TrafficClass.CONTROL);

    private IngestMethods() {}
}
