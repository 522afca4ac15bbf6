package dev.tuvalu.cli.local;

import dev.tuvalu.core.cluster.MonitoringAddress;
import dev.tuvalu.core.data.EnumNames;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;

/** The position of a node in a local cluster, which determines its name and ports. */
record NodeSlot(NodeRole role, int index) {
    static final String HOST = "127.0.0.1";

    /** The nodes that a third zone adds use the end of the trainers' range, so that no other node's port changes. */
    private static final int EXTRA_STORAGE_PORT_OFFSET = 76;

    private static final int EXTRA_INGEST_PORT_OFFSET = 78;

    /** The coordinators' and then the storage nodes' monitoring ports precede those, unless the trainers need them. */
    private static final int MONITORING_PORT_OFFSET = 66;

    static List<NodeSlot> listSlots(NodeRole role, int nodeCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new NodeSlot(role, index))
                .toList();
    }

    /** Returns the value of {@code cluster.coordinators}. */
    static List<String> listCoordinatorAddresses(int basePort) {
        return listSlots(NodeRole.COORDINATOR, NodeRole.COORDINATOR.maxNodeCount).stream()
                .map(coordinator -> HOST + ":" + coordinator.getFirstPort(basePort))
                .toList();
    }

    static InetSocketAddress toSocketAddress(int port) {
        return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
    }

    static NodeSlot parseName(String name) {
        int separator = name.lastIndexOf('-');
        return new NodeSlot(
                EnumNames.parseName(NodeRole.class, name.substring(0, separator)),
                Integer.parseInt(name.substring(separator + 1)));
    }

    String getName() {
        return role + "-" + index;
    }

    /** Returns the {@code node.monitoring_port} of a coordinator or a storage node. */
    int getMonitoringPort(int basePort, int trainerCount) {
        if (new NodeSlot(NodeRole.TRAINER, trainerCount - 1).getFirstPort(0) >= MONITORING_PORT_OFFSET) {
            return getFirstPort(basePort) + MonitoringAddress.DEFAULT_PORT_OFFSET;
        }
        return basePort
                + MONITORING_PORT_OFFSET
                + index
                + (role == NodeRole.STORAGE ? NodeRole.COORDINATOR.maxNodeCount : 0);
    }

    int getFirstPort(int basePort) {
        if (index < role.maxNodeCount) {
            return basePort + role.firstPortOffset + index * role.portsPerNode;
        }
        int extraPortOffset = role == NodeRole.STORAGE ? EXTRA_STORAGE_PORT_OFFSET : EXTRA_INGEST_PORT_OFFSET;
        return basePort + extraPortOffset + (index - role.maxNodeCount) * role.portsPerNode;
    }
}
