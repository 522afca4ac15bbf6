package dev.tuvalu.kafka;

import com.google.common.hash.Hashing;
import dev.tuvalu.api.v1.Topology;

/** Distinguishes a cluster from its copies, which have its ID. {@code incarnation} also changes with a restart of the coordinators. */
record ClusterIncarnation(String clusterId, String incarnation, int clusterVersion) {
    static ClusterIncarnation fromTopology(Topology topology) {
        return new ClusterIncarnation(topology.getClusterId(), topology.getIncarnation(), topology.getClusterVersion());
    }

    String formatName() {
        return clusterId + "/" + incarnation;
    }

    long computeHash() {
        return Hashing.murmur3_128().hashUnencodedChars(formatName()).asLong();
    }
}
