package dev.tuvalu.simulation;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Two competing connectors for each source, and an operator who moves and removes the sources' offsets. */
final class SourceTraffic {
    private static final int SOURCE_COUNT = 2;

    private final SimulatedCluster cluster;
    private final Traffic traffic;
    private final RandomGenerator random;

    SourceTraffic(SimulatedCluster cluster, Traffic traffic) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.random = cluster.getSimulator().getRandom();
    }

    void start() {
        for (int index = 0; index < SOURCE_COUNT; index++) {
            String name = "source-" + index;
            startConnector(name);
            startConnector(name);
            traffic.repeatAction(Duration.ofSeconds(2), () -> updateSource(name));
        }
    }

    private void startConnector(String name) {
        var offset = new AtomicLong();
        traffic.repeatAction(Duration.ofMillis(250), () -> {
            int eventCount = random.nextInt(random.nextInt(8) == 0 ? 40 : 4);
            SendEventsRequest request = traffic.getRequests()
                    .drawBatch(eventCount)
                    .clearBatchId()
                    .setSource(SourceRange.newBuilder()
                            .setName(name)
                            .setStartOffset(offset.get())
                            .setEndOffset(offset.get() + eventCount + random.nextInt(2)))
                    .build();
            var _ = cluster.getClient()
                    .sendSourceBatch(cluster.drawNode(Role.INGEST), request)
                    .thenAccept(result -> result.ifPresent(offset::set));
        });
        traffic.repeatAction(Duration.ofMillis(500), () -> {
            var _ = cluster.getClient()
                    .readSourceOffset(cluster.drawNode(Role.INGEST), name)
                    .thenAccept(offset::set);
        });
    }

    private void updateSource(String name) {
        var request = UpdateSourcesRequest.newBuilder().setBatchId("update-" + random.nextLong());
        if (random.nextInt(4) == 0) {
            request.addRemovedNames(name);
        } else {
            request.addSourcesBuilder().setName(name).setOffset(random.nextInt(100));
        }
        var _ = traffic.updateSources(request.build());
    }
}
