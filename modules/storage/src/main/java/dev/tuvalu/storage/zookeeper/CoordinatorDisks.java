package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.common.StorageSettings;
import java.util.HashMap;
import java.util.Map;

/** The names under which the metadata has the coordinators' disk counters. */
public final class CoordinatorDisks {
    private CoordinatorDisks() {}

    /** Returns each coordinator's address by the name of its disk; none with external ZooKeeper servers. */
    public static Map<String, String> getAddressesByDisk(StorageSettings settings) {
        Map<String, String> addresses = new HashMap<>();
        for (int serverId = 0; serverId < settings.coordinators().size(); serverId++) {
            addresses.put(
                    GuardedQuorumPeer.getNodeName(serverId),
                    settings.coordinators().get(serverId).toString());
        }
        return addresses;
    }
}
