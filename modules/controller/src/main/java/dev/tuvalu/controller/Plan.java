package dev.tuvalu.controller;

import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.controller.proto.StoredAssignment;
import dev.tuvalu.core.proto.Placement;
import java.util.List;

/** A placement, and the state that only the planner needs. Members and the lists of replicas are ordered by name. */
record Plan(Placement placement, List<StoredAssignment> assignments, List<NodeMemory> nodeMemories) {
    static final Plan EMPTY = new Plan(Placement.getDefaultInstance(), List.of());

    Plan(Placement placement, List<StoredAssignment> assignments) {
        this(placement, assignments, List.of());
    }

    long getVersion() {
        return placement.getVersion();
    }

    Plan withVersion(long version) {
        return new Plan(placement.toBuilder().setVersion(version).build(), assignments, nodeMemories);
    }
}
