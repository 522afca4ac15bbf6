package dev.tuvalu.cli.local;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.tuvalu.core.data.EnumNames;

/** A node's role, with its range of a local cluster's 200 ports. */
public enum NodeRole {
    COORDINATOR(0, 4, 3, 3),
    STORAGE(12, 1, 4, 4),
    INGEST(16, 2, 2, 2),
    TRAINER(20, 2, 2, 30),
    REPLICA(80, 2, 2, 60);

    static final int CLUSTER_PORT_COUNT = 200;

    final int firstPortOffset;
    final int portsPerNode;
    final int defaultNodeCount;
    final int maxNodeCount;

    NodeRole(int firstPortOffset, int portsPerNode, int defaultNodeCount, int maxNodeCount) {
        this.firstPortOffset = firstPortOffset;
        this.portsPerNode = portsPerNode;
        this.defaultNodeCount = defaultNodeCount;
        this.maxNodeCount = maxNodeCount;
    }

    /** Returns whether the role keeps data on disk. The other roles have a public listener instead. */
    public boolean isStateful() {
        return this == COORDINATOR || this == STORAGE;
    }

    /** Returns the name used in configuration, in {@code cluster.json} and on the public interface. */
    @JsonValue
    @Override
    public String toString() {
        return EnumNames.formatName(this);
    }
}
