package dev.tuvalu.monitoring;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Role;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Exports a node's readiness and its view of the membership, which includes the nodes that have no HTTP listener. */
public final class ClusterGauges {
    /** The roles that send heartbeats to the controller. */
    static final List<Role> MEMBER_ROLES = List.of(Role.COORDINATOR, Role.INGEST, Role.TRAINER, Role.REPLICA);

    private ClusterGauges() {}

    public static void registerGauges(
            MeterRegistry registry, Cluster cluster, Role ownRole, BooleanSupplier readiness) {
        Gauge.builder("tuvalu.node.ready", () -> readiness.getAsBoolean() ? 1 : 0)
                .description("1 while this node is ready, otherwise 0")
                .tag("role", EnumNames.formatName(ownRole))
                .register(registry);
        for (Role role : MEMBER_ROLES) {
            Gauge.builder(
                            "tuvalu.cluster.members",
                            () -> cluster.getView().listMembers(role).size())
                    .description("Live nodes in the latest placement that this node has received")
                    .tag("role", EnumNames.formatName(role))
                    .register(registry);
        }
    }
}
