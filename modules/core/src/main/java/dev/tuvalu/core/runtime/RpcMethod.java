package dev.tuvalu.core.runtime;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A call or a stream between nodes. The name is unique within the cluster and identifies it on the wire. */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
        String name, Parser<Q> requestParser, Parser<R> responseParser, TrafficClass trafficClass) {
    /** Each class has its own connections, so that a large message never delays a more urgent class. */
    public enum TrafficClass {
        /** Small and latency-sensitive: heartbeats, barriers and reads for scoring. */
        CONTROL,
        /** The live data path: events, pulls, pushes and steps. */
        STREAM,
        /** Snapshot segments. */
        BULK
    }
}
