package dev.tuvalu.cli.local;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses the ports of local clusters that start at the same time. */
public final class PortRanges {
    /** These ports lie below Linux's ephemeral range, from which an outgoing connection could take one at any time. */
    private static final int FIRST_PORT = 10_000;

    private static final int RANGE_COUNT = 50;

    /** Nodes use only TCP, so a range's first UDP port can serve as its lock. An unreachable socket would be closed. */
    private static final List<DatagramSocket> LOCKS = new CopyOnWriteArrayList<>();

    private PortRanges() {}

    /** Returns the first of a cluster's worth of free ports, which no other caller gets until this process exits. */
    public static int reserveBasePort() throws IOException {
        return reserveBasePort(FIRST_PORT, RANGE_COUNT);
    }

    static int reserveBasePort(int firstPort, int rangeCount) throws IOException {
        int firstRange = ThreadLocalRandom.current().nextInt(rangeCount);
        for (int attempt = 0; attempt < rangeCount; attempt++) {
            int basePort = firstPort + (firstRange + attempt) % rangeCount * NodeRole.CLUSTER_PORT_COUNT;
            if (reserveRange(basePort)) {
                return basePort;
            }
        }
        throw new IOException(
                "No %d consecutive ports from %d are free".formatted(NodeRole.CLUSTER_PORT_COUNT, firstPort));
    }

    /** The lock comes first, because a probe would take the port from a node that binds it at that moment. */
    private static boolean reserveRange(int basePort) throws IOException {
        DatagramSocket lock;
        try {
            lock = new DatagramSocket(NodeSlot.toSocketAddress(basePort));
        } catch (BindException _) {
            return false;
        }
        for (int port = basePort; port < basePort + NodeRole.CLUSTER_PORT_COUNT; port++) {
            if (!NodeLauncher.isPortFree(port)) {
                lock.close();
                return false;
            }
        }
        return LOCKS.add(lock);
    }
}
