package dev.tuvalu.monitoring;

import java.util.Set;

/**
 * What a probe of the coordinators and storage nodes has found, after the request of a {@link StopCheck}.
 *
 * @param nonVotingCoordinators the addresses of the coordinators that are outside the quorum, or completed no write
 * @param stalledStorageNodes the names of the storage nodes that completed no write
 * @param repairingStorageNodes the names of the storage nodes whose audit is pending, or has found missing copies
 * @param probeError why the probe has no result; otherwise empty
 */
public record ServerFaults(
        Set<String> nonVotingCoordinators,
        Set<String> stalledStorageNodes,
        Set<String> repairingStorageNodes,
        String probeError) {
    public static final ServerFaults NONE = new ServerFaults(Set.of(), Set.of(), Set.of(), "");
}
