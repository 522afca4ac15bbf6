package dev.tuvalu.node.warmup;

import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.Channel;
import java.util.function.Function;

/** One request of the warm-up, as a gRPC call and as an HTTP request. */
record SyntheticRequest(Function<Channel, ListenableFuture<?>> startGrpcCall, String httpPath, String json) {}
