package dev.tuvalu.core.runtime;

import java.util.function.Predicate;

/** The methods whose names satisfy {@code methodFilter} are only for peers whose release supports {@code clusterVersion}. */
public record PeerRequirement(int clusterVersion, Predicate<String> methodFilter) {
    public static final PeerRequirement NONE = new PeerRequirement(0, _ -> false);

    public static final String REFUSAL_MESSAGE = "The caller's release does not support the cluster's version";

    public boolean isRefused(int peerMaxVersion, String methodName) {
        return peerMaxVersion < clusterVersion && methodFilter.test(methodName);
    }
}
