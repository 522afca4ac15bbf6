package dev.tuvalu.microbenchmarks.overload;

import dev.tuvalu.api.v1.IngestGrpc;
import dev.tuvalu.api.v1.ScoringGrpc;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.net.URI;
import java.util.concurrent.CompletableFuture;

/** Calls one node with gRPC's generated stubs, over one connection. */
final class PlainGrpcClient {
    private final Channel channel;

    PlainGrpcClient(URI node, String apiToken) {
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + apiToken);
        channel = ClientInterceptors.intercept(
                NettyChannelBuilder.forTarget("dns:///" + node.getAuthority())
                        .usePlaintext()
                        .directExecutor()
                        .build(),
                MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    /** Makes one attempt, and returns whether it succeeded. */
    CompletableFuture<Boolean> startAttempt(CallTemplate template, String batchId) {
        var result = new CompletableFuture<Boolean>();
        if (template.isScore()) {
            ScoringGrpc.newStub(channel)
                    .withDeadlineAfter(OverloadBenchmark.ATTEMPT_TIMEOUT)
                    .score(template.score(), new Outcome<>(result));
        } else {
            IngestGrpc.newStub(channel)
                    .withDeadlineAfter(OverloadBenchmark.ATTEMPT_TIMEOUT)
                    .sendEvents(template.createBatch(batchId), new Outcome<>(result));
        }
        return result;
    }

    private record Outcome<R>(CompletableFuture<Boolean> result) implements StreamObserver<R> {
        @Override
        public void onNext(R response) {}

        @Override
        public void onError(Throwable error) {
            result.complete(false);
        }

        @Override
        public void onCompleted() {
            result.complete(true);
        }
    }
}
