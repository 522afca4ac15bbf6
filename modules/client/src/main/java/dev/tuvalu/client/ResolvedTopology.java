package dev.tuvalu.client;

import dev.tuvalu.api.v1.Topology;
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
    static ResolvedTopology resolveTopology(
            Topology topology, List<String> seedUrls, Function<String, Endpoint> resolveUrl) {
        List<Topology.Node> nodes = topology.getNodesList().stream()
                .filter(node -> !node.getUrl().isEmpty())
                .toList();
        var endpointsByName = new HashMap<String, Endpoint>();
        nodes.forEach(node -> endpointsByName.put(node.getName(), resolveUrl.apply(node.getUrl())));
        EndpointGroup members = createGroup(nodes, _ -> true, resolveUrl);
        List<Endpoint> membersAndSeeds = Stream.concat(
                        members.allEndpoints().stream(), seedUrls.stream().map(resolveUrl))
                .distinct()
                .toList();
        return new ResolvedTopology(
                topology,
                endpointsByName,
                createGroup(nodes, node -> node.getRole().equals("ingest"), resolveUrl),
                createGroup(nodes, node -> node.getRole().equals("replica"), resolveUrl),
                new EndpointGroup(members.readyEndpoints(), membersAndSeeds));
    }

    @Nullable
    Endpoint findLeader(int partition) {
        return endpointsByName.get(topology.getPartitionLeaders(partition));
    }

    private static EndpointGroup createGroup(
            List<Topology.Node> nodes, Predicate<Topology.Node> isMember, Function<String, Endpoint> resolveUrl) {
        Function<Topology.Node, Endpoint> resolveNode = node -> resolveUrl.apply(node.getUrl());
        return new EndpointGroup(
                nodes.stream()
                        .filter(isMember.and(node -> node.getReady() && !node.getDraining()))
                        .map(resolveNode)
                        .toList(),
                nodes.stream().filter(isMember).map(resolveNode).toList());
    }
}
