package dev.tuvalu.node;

import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.trainer.TrainerNode;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts in which an ingest node, a trainer and a replica differ as members of the cluster.
 *
 * @param start runs on the control loop once the node has joined
 * @param store null on an ingest node
 */
record MemberRole(
        Runnable start,
        BooleanSupplier readiness,
        Supplier<NodeReport> report,
        Supplier<StatusResponse.Builder> status,
        @Nullable ShardStore store,
        @Nullable TrainerNode trainer) {
    /** Creates the role of an ingest node or a replica. */
    MemberRole(
            Runnable start,
            BooleanSupplier readiness,
            Supplier<NodeReport> report,
            Supplier<StatusResponse.Builder> status,
            @Nullable ShardStore store) {
        this(start, readiness, report, status, store, null);
    }
}
