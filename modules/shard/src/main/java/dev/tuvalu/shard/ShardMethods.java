package dev.tuvalu.shard;

import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.shard.proto.AwaitVersionRequest;
import dev.tuvalu.shard.proto.AwaitVersionResponse;
import dev.tuvalu.shard.proto.FetchSegmentsRequest;
import dev.tuvalu.shard.proto.FollowRequest;
import dev.tuvalu.shard.proto.GetShardHeadsRequest;
import dev.tuvalu.shard.proto.GetShardHeadsResponse;
import dev.tuvalu.shard.proto.LagReport;
import dev.tuvalu.shard.proto.ReadBatchRequest;
import dev.tuvalu.shard.proto.ReadBatchResponse;
import dev.tuvalu.shard.proto.ReadKeysRequest;
import dev.tuvalu.shard.proto.ReadKeysResponse;
import dev.tuvalu.shard.proto.ReadRowsRequest;
import dev.tuvalu.shard.proto.ReadRowsResponse;
import dev.tuvalu.shard.proto.ReadStepsRequest;
import dev.tuvalu.shard.proto.ReadStepsResponse;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.shard.proto.StepMessage;
import java.time.Duration;

/** The calls between the holders of a shard. */
public final class ShardMethods {
    /** The most step bytes in one message, unless a single step is larger. */
    public static final int MAX_FETCH_BYTES = 1 << 20;

    /** An overloaded replica calls {@link #REPORT_LAG} this often. */
    public static final Duration OVERLOAD_REPORT_INTERVAL = Duration.ofMillis(500);

    /** A stream, served from memory by every holder. */
    public static final RpcMethod<FollowRequest, StepMessage> FOLLOW_STEPS =
            new RpcMethod<>("FollowSteps", FollowRequest.parser(), StepMessage.parser(), TrafficClass.STREAM);

    /** Served by every holder once its complete copy has the version. It opens the connection that a stream would use. */
    public static final RpcMethod<AwaitVersionRequest, AwaitVersionResponse> AWAIT_VERSION = new RpcMethod<>(
            "AwaitVersion", AwaitVersionRequest.parser(), AwaitVersionResponse.parser(), TrafficClass.STREAM);

    /** Served from the delta log by the owner, without waiting for new steps. */
    public static final RpcMethod<ReadStepsRequest, ReadStepsResponse> READ_STEPS =
            new RpcMethod<>("ReadSteps", ReadStepsRequest.parser(), ReadStepsResponse.parser(), TrafficClass.BULK);

    /** Served by the owner. */
    public static final RpcMethod<LagReport, Empty> REPORT_LAG =
            new RpcMethod<>("ReportLag", LagReport.parser(), Empty.parser(), TrafficClass.CONTROL);

    public static final RpcMethod<FetchSegmentsRequest, SegmentChunk> FETCH_SEGMENTS =
            new RpcMethod<>("FetchSegments", FetchSegmentsRequest.parser(), SegmentChunk.parser(), TrafficClass.BULK);

    /** The last step, without its columns, of a complete copy of the given shard. Served by every holder. */
    public static final RpcMethod<Int32Value, Step> GET_LAST_STEP =
            new RpcMethod<>("GetLastStep", Int32Value.parser(), Step.parser(), TrafficClass.CONTROL);

    /** Served by the owner. */
    public static final RpcMethod<GetShardHeadsRequest, GetShardHeadsResponse> GET_HEADS = new RpcMethod<>(
            "GetShardHeads", GetShardHeadsRequest.parser(), GetShardHeadsResponse.parser(), TrafficClass.CONTROL);

    public static final RpcMethod<ReadRowsRequest, ReadRowsResponse> READ_ROWS =
            new RpcMethod<>("ReadRows", ReadRowsRequest.parser(), ReadRowsResponse.parser(), TrafficClass.CONTROL);

    public static final RpcMethod<ReadBatchRequest, ReadBatchResponse> READ_BATCH =
            new RpcMethod<>("ReadBatch", ReadBatchRequest.parser(), ReadBatchResponse.parser(), TrafficClass.CONTROL);

    public static final RpcMethod<ReadKeysRequest, ReadKeysResponse> READ_KEYS =
            new RpcMethod<>("ReadKeys", ReadKeysRequest.parser(), ReadKeysResponse.parser(), TrafficClass.CONTROL);

    private ShardMethods() {}
}
