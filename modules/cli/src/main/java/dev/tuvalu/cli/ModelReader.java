package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.loadgen.audit.ShardCopies;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Reads the model from the trainers. A failed call is repeated on any trainer that has the shard. Thread-safe. */
final class ModelReader {
    private final GrpcConnection connection;
    private final Duration timeout;
    private final Map<Integer, Topology.Node> trainersByShard = new ConcurrentHashMap<>();

    ModelReader(GrpcConnection connection, Duration timeout) {
        this.connection = connection;
        this.timeout = timeout;
    }

    SnapshotPart readPart(SnapshotPartRequest request) {
        return Calls.retryUntilSuccess(timeout, () -> {
            Topology.Node trainer = Objects.requireNonNullElseGet(
                    trainersByShard.remove(request.getShard()), () -> selectTrainer(request.getShard()));
            SnapshotPart part = Calls.waitForResult(connection.readSnapshotPart(trainer, request));
            trainersByShard.put(request.getShard(), trainer);
            return part;
        });
    }

    /** Returns the settings that define the cluster's model. */
    Config readModelConfig() {
        var request = SnapshotPartRequest.newBuilder()
                .setShard(connection.getTopology().getShardCount());
        return ConfigFactory.parseString(readPart(request.build()).getModelConfig())
                .withFallback(ConfigFactory.defaultReference());
    }

    void checkRowCapacity(long rowCount) {
        StatusResponse status =
                Calls.retryUntilSuccess(timeout, () -> Calls.waitForResult(connection.getStatus(selectTrainer(0))));
        // Each shard rounds its share of the capacity up.
        checkArgument(
                status.getRowCapacity() == 0
                        || rowCount
                                < status.getRowCapacity()
                                        + connection.getTopology().getShardCount(),
                "The snapshot has %s rows, but the cluster holds %s (%s); add memory, or pass --allow-eviction",
                rowCount,
                status.getRowCapacity(),
                status.getRowCapacityReason());
    }

    private Topology.Node selectTrainer(int shard) {
        List<Topology.Node> trainers =
                ShardCopies.fetchCopies(connection, Set.of("trainer")).byShard().get(shard).stream()
                        .map(ShardCopies.Copy::node)
                        .toList();
        Calls.checkAvailable(!trainers.isEmpty(), "No trainer has loaded shard %d", shard);
        return trainers.get(ThreadLocalRandom.current().nextInt(trainers.size()));
    }
}
