package dev.tuvalu.client;

import dev.tuvalu.api.v1.Topology;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One topology, resolved to endpoints. Immutable. */
record ResolvedTopology(
        Topology topology,
        Map<String, Endpoint> endpointsByName,
        EndpointGroup ingestNodes,
        EndpointGroup replicas,
        EndpointGroup topologySources) {
    private static final System.Logger LOGGER = System.getLogger(ResolvedTopology.class.getName());

    static ResolvedTopology resolveTopology(
            ClientRuntime runtime, Topology topology, List<String> seedUrls, Function<String, Endpoint> resolveUrl) {
        List<Topology.Node> nodes = topology.getNodesList().stream()
                .filter(node -> isUsable(node.getUrl(), resolveUrl))
                .toList();
        var endpointsByName = new HashMap<String, Endpoint>();
        for (Topology.Node node : nodes) {
            Endpoint endpoint = resolveUrl.apply(node.getUrl());
            endpoint.setZone(node.getZone());
            endpointsByName.put(node.getName(), endpoint);
        }
        Function<Predicate<Topology.Node>, List<Endpoint>> selectNodes = filter -> nodes.stream()
                .filter(filter)
                .map(node -> resolveUrl.apply(node.getUrl()))
                .toList();
        Predicate<Topology.Node> isReady = node -> node.getReady() && !node.getDraining();
        Predicate<Topology.Node> isHealthy = isReady.and(node -> !node.getSlow());
        Predicate<Topology.Node> isIngest = node -> node.getRole().equals("ingest");
        Predicate<Topology.Node> isReplica = node -> node.getRole().equals("replica");
        Predicate<Topology.Node> isScorer = Topology.Node::getScorer;
        Predicate<Topology.Node> receivesReads = nodes.stream().anyMatch(isScorer.and(isReady)) ? isScorer : isReplica;
        // The controller takes every partition from a slow ingest node, which would delay forwarded batches as well.
        Predicate<Topology.Node> isLeader =
                node -> topology.getPartitionLeadersList().contains(node.getName());
        List<Endpoint> membersAndSeeds = Stream.concat(nodes.stream().map(Topology.Node::getUrl), seedUrls.stream())
                .distinct()
                .map(resolveUrl)
                .toList();
        return new ResolvedTopology(
                topology,
                endpointsByName,
                new EndpointGroup(runtime, selectNodes.apply(isLeader.and(isReady)), selectNodes.apply(isIngest)),
                new EndpointGroup(
                        runtime, selectNodes.apply(receivesReads.and(isHealthy)), selectNodes.apply(isReplica)),
                new EndpointGroup(runtime, selectNodes.apply(isHealthy), membersAndSeeds));
    }

    /** A node may publish a malformed URL. The other nodes must stay usable. */
    private static boolean isUsable(String url, Function<String, Endpoint> resolveUrl) {
        if (url.isEmpty()) {
            return false;
        }
        try {
            var unused = resolveUrl.apply(url);
            return true;
        } catch (IllegalArgumentException error) {
            LOGGER.log(Level.WARNING, "Ignoring a node: {0}", error.getMessage());
            return false;
        }
    }

    @Nullable
    Endpoint findLeader(int partition) {
        return endpointsByName.get(topology.getPartitionLeaders(partition));
    }
}
