package dev.tuvalu.microbenchmarks;

import com.typesafe.config.Config;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LiveConfig;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.node.disk.LocalDisk;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.replication.SegmentServer;
import dev.tuvalu.shard.replication.StepServer;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.transport.NettyTransport;
import dev.tuvalu.transport.ThreadEventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A copy of shard 0 on its own thread, which serves steps and segments on a loopback port, without logs or a controller. */
record LoopbackNode(NodeContext context, Cluster cluster, Member member, ShardCopy copy, TableMemory memory) {
    private static final int MAX_DATA_LOOPS = 16;

    static LoopbackNode startNode(String name, Config config, boolean hasOptimizerState, @Nullable Path dataDirectory)
            throws IOException {
        var transport = NettyTransport.start("127.0.0.1", 0, SecuritySettings.fromConfig(config), 2);
        EventLoop loop = new ThreadEventLoop(name);
        // The default of catch_up.donor_rate follows the number of data loops.
        List<EventLoop> dataLoops = Collections.nCopies(
                Math.min(MAX_DATA_LOOPS, Runtime.getRuntime().availableProcessors()), loop);
        var context =
                new NodeContext(name, new LiveConfig(config), loop, dataLoops, transport, new SimpleMeterRegistry());
        var memory = new TableMemory(new LocalDisk(dataDirectory, OptionalLong.of(Long.MAX_VALUE), loop).getDisk());
        var store = new ShardStore(context, memory, hasOptimizerState);
        StepServer.registerAcceptor(context.transport(), store::findCopy);
        SegmentServer.registerHandler(context, store);
        Member member = Member.newBuilder()
                .setName(name)
                .setAddress(transport.getAddress())
                .build();
        return new LoopbackNode(context, new Cluster(transport), member, store.addCopy(0), memory);
    }

    CompletableFuture<Void> runOnLoop(Runnable task) {
        return CompletableFuture.runAsync(task, copy.getLoop());
    }
}
