package dev.tuvalu.shard.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.TestNodes;
import dev.tuvalu.shard.proto.FetchSegmentsRequest;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.testkit.Simulator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentServerTest {
    @ParameterizedTest
    @CsvSource({"false, 48", "true, 12"})
    void defaultRateOfTwoCoresFallsDuringABacklog(boolean hasBacklog, int expectedMebibytesPerSecond) {
        var simulator = new Simulator(1);
        Config config = ConfigFactory.parseString("table.segments=1024").withFallback(ConfigFactory.defaultReference());
        NodeContext donor = simulator.startProcess("donor", config, 2, _ -> {}).getContext();
        NodeContext receiver = TestNodes.startNode(simulator, "receiver");
        var store = new ShardStore(donor, new TableMemory(), false);
        ShardCopy copy = store.addCopy(0);
        copy.beginEmpty();
        copy.addStep(Step.newBuilder()
                .setFormatVersion(ShardFormat.VERSION)
                .setVersion(1)
                .addWatermarks(0)
                .build());
        SegmentServer.registerHandler(donor, store, () -> hasBacklog);
        var request = FetchSegmentsRequest.newBuilder()
                .setReceiver("receiver")
                .setEndSegment(1024)
                .setMaxSegments(1024)
                .build();

        long startNanos = simulator.getNanos();
        List<CompletableFuture<SegmentChunk>> chunks = Stream.generate(
                        () -> receiver.transport().call("donor", ShardMethods.FETCH_SEGMENTS, request, ofSeconds(5)))
                .limit(100)
                .toList();
        CompletableFuture<Void> allChunks = CompletableFuture.allOf(chunks.toArray(CompletableFuture<?>[]::new));
        simulator.runUntil(allChunks::isDone, ofSeconds(5));

        double mebibytes = chunks.stream()
                        .mapToLong(chunk -> chunk.join().getSerializedSize())
                        .sum()
                / (double) (1 << 20);
        double seconds = (simulator.getNanos() - startNanos) / 1e9;
        assertThat(mebibytes / seconds).isCloseTo(expectedMebibytesPerSecond, withinPercentage(10));
    }
}
