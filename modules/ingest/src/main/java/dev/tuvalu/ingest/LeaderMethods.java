package dev.tuvalu.ingest;

import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import dev.tuvalu.ingest.proto.ConfirmOffsetRequest;
import dev.tuvalu.ingest.proto.ConfirmOffsetResponse;
import dev.tuvalu.ingest.proto.GetHeadsRequest;
import dev.tuvalu.ingest.proto.GetHeadsResponse;
import dev.tuvalu.ingest.proto.ListPartitionSourcesRequest;
import dev.tuvalu.ingest.proto.ReadStateRequest;
import dev.tuvalu.ingest.proto.ReadStateResponse;

/** The calls that partition leaders serve to other ingest nodes. */
public final class LeaderMethods {
    public static final RpcMethod<AppendBatchRequest, AppendBatchResponse> APPEND_BATCH = new RpcMethod<>(
            "AppendBatch", AppendBatchRequest.parser(), AppendBatchResponse.parser(), TrafficClass.STREAM);

    public static final RpcMethod<GetHeadsRequest, GetHeadsResponse> GET_HEADS = new RpcMethod<>(
            "GetPartitionHeads", GetHeadsRequest.parser(), GetHeadsResponse.parser(), TrafficClass.CONTROL);

    static final RpcMethod<ConfirmOffsetRequest, ConfirmOffsetResponse> CONFIRM_OFFSET = new RpcMethod<>(
            "ConfirmOffset", ConfirmOffsetRequest.parser(), ConfirmOffsetResponse.parser(), TrafficClass.STREAM);

    static final RpcMethod<ListPartitionSourcesRequest, SourceList> LIST_SOURCES = new RpcMethod<>(
            "ListPartitionSources", ListPartitionSourcesRequest.parser(), SourceList.parser(), TrafficClass.STREAM);

    /** From cluster version 2. */
    static final RpcMethod<ReadFingerprintsRequest, FingerprintPage> READ_FINGERPRINTS = new RpcMethod<>(
            "ReadPartitionFingerprints", ReadFingerprintsRequest.parser(), FingerprintPage.parser(), TrafficClass.BULK);

    public static final RpcMethod<ReadStateRequest, ReadStateResponse> READ_STATE = new RpcMethod<>(
            "ReadPartitionState", ReadStateRequest.parser(), ReadStateResponse.parser(), TrafficClass.BULK);

    private LeaderMethods() {}
}
