package dev.tuvalu.monitoring;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Debounces the storage nodes that one node finds slow, so that {@link StopCheck} does not alternate between its results. A
 * node is suspected from its second consecutive slow check, like a cause of the verdict, until {@link #RECOVERY_CHECK_COUNT}
 * consecutive checks have not found it slow. Not thread-safe.
 */
final class SuspectedStorageNodes {
    static final int RECOVERY_CHECK_COUNT = 5;

    private final Map<String, Integer> remainingCheckCounts = new TreeMap<>();
    private List<String> previousSlowNames = List.of();

    void recordCheck(List<String> slowNames) {
        remainingCheckCounts.replaceAll((_, checkCount) -> checkCount - 1);
        for (String name : slowNames) {
            if (previousSlowNames.contains(name) || remainingCheckCounts.containsKey(name)) {
                remainingCheckCounts.put(name, RECOVERY_CHECK_COUNT);
            }
        }
        remainingCheckCounts.values().removeIf(checkCount -> checkCount == 0);
        previousSlowNames = slowNames;
    }

    /** Returns the suspected nodes in ascending order. */
    List<String> listNames() {
        return List.copyOf(remainingCheckCounts.keySet());
    }
}
