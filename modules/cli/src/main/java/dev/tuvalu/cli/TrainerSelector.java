package dev.tuvalu.cli;

import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.loadgen.audit.ShardCopies;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Sends each shard's calls to one trainer that has it in one of {@code states}, until a call fails. Thread-safe. */
final class TrainerSelector {
    private final GrpcConnection connection;
    private final Set<String> states;
    private final Map<Integer, Topology.Node> trainersByShard = new ConcurrentHashMap<>();

    TrainerSelector(GrpcConnection connection, Set<String> states) {
        this.connection = connection;
        this.states = states;
    }

    <T> CompletableFuture<T> callTrainer(int shard, Function<NodeClient, CompletableFuture<T>> call) {
        try {
            Topology.Node trainer =
                    Objects.requireNonNullElseGet(trainersByShard.get(shard), () -> selectTrainer(shard));
            return call.apply(connection.getNodeClient(trainer)).whenComplete((_, error) -> {
                if (error != null) {
                    trainersByShard.remove(shard, trainer);
                }
            });
        } catch (TuvaluException error) {
            return CompletableFuture.failedFuture(error);
        }
    }

    /** The statuses of all trainers also serve the other shards, whose threads wait here meanwhile. */
    private synchronized Topology.Node selectTrainer(int shard) {
        Topology.Node trainer = trainersByShard.get(shard);
        if (trainer != null) {
            return trainer;
        }
        var copies = new ArrayList<>(
                ShardCopies.fetchCopies(connection, Set.of("trainer")).byShard().values());
        Collections.shuffle(copies);
        copies.stream()
                .filter(copy -> states.contains(copy.status().getState()))
                .forEach(copy -> trainersByShard.putIfAbsent(copy.status().getShard(), copy.node()));
        trainer = trainersByShard.get(shard);
        Calls.checkAvailable(
                trainer != null,
                "No trainer has loaded shard %d as its %s",
                shard,
                String.join(" or ", new TreeSet<>(states)));
        return Objects.requireNonNull(trainer);
    }
}
