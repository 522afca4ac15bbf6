package dev.tuvalu.kafka;

import com.google.common.reflect.Reflection;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.client.ClientRuntime;
import dev.tuvalu.client.NodeCalls;
import dev.tuvalu.core.data.Schema;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Connects a client to one ingest node that stores one source and saves every batch. Time does not advance. */
final class FakeClientRuntime implements ClientRuntime {
    static final String URL = "http://ingest";

    private static final Topology TOPOLOGY = Schema.fromConfig(ConfigFactory.load())
            .buildTopology()
            .addNodes(Topology.Node.newBuilder()
                    .setName("ingest")
                    .setRole("ingest")
                    .setUrl(URL)
                    .setReady(true))
            .addPartitionLeaders("ingest")
            .build();

    volatile SourceList sources = SourceList.getDefaultInstance();

    @Override
    public long getNanos() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return new Random(1);
    }

    @Override
    public Timer scheduleTask(long delayNanos, Runnable task) {
        return () -> {};
    }

    @Override
    public NodeCalls connectNode(String url) {
        return Reflection.newProxy(NodeCalls.class, (_, method, arguments) -> switch (method.getName()) {
            case "getUrl" -> url;
            case "getTopology" -> CompletableFuture.completedFuture(TOPOLOGY);
            case "listSources" -> CompletableFuture.completedFuture(sources);
            case "sendEvents" -> saveRange(((SendEventsRequest) arguments[0]).getSource());
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    @Override
    public void close() {}

    private CompletableFuture<TokenResponse> saveRange(SourceRange range) {
        SourceList.Builder updated = sources.toBuilder().clearSources();
        updated.addSourcesBuilder().setName(range.getName()).setOffset(range.getEndOffset());
        sources = updated.build();
        return CompletableFuture.completedFuture(
                TokenResponse.newBuilder().setSourceOffset(range.getEndOffset()).build());
    }
}
