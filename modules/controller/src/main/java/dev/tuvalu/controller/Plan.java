package dev.tuvalu.controller;

import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.controller.proto.ServingShare;
import dev.tuvalu.core.proto.Placement;
import java.util.List;

/** A placement, and the state that only the planner needs. Members and the lists of replicas are ordered by name. */
record Plan(Placement placement, List<ServingShare> shares, List<NodeMemory> nodeMemories) {
    static final Plan EMPTY = new Plan(Placement.getDefaultInstance(), List.of());

    Plan(Placement placement, List<ServingShare> shares) {
        this(placement, shares, List.of());
    }

    long getVersion() {
        return placement.getVersion();
    }

    Plan withVersion(long version) {
        return new Plan(placement.toBuilder().setVersion(version).build(), shares, nodeMemories);
    }
}
