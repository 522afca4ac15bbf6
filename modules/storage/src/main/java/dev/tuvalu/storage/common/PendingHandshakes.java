package dev.tuvalu.storage.common;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The connections of one listener that have not proved the cluster secret. With the limits on their messages, this
 * bounds the memory that callers without the secret can hold. At the limit the oldest connection is closed, because
 * refusing the newest would let idle connections lock the cluster's nodes out. Thread-safe.
 */
public final class PendingHandshakes<C> {
    public static final int MAX_CONNECTIONS = 512;
    public static final int MAX_MESSAGE_BYTES = 4096;
    public static final int MAX_MESSAGE_COUNT = 8;

    private final SequencedSet<C> connections = new LinkedHashSet<>();
    private final Consumer<C> closeConnection;

    public PendingHandshakes(Consumer<C> closeConnection) {
        this.closeConnection = closeConnection;
    }

    public void addConnection(C connection) {
        C oldest;
        synchronized (this) {
            connections.add(connection);
            if (connections.size() <= MAX_CONNECTIONS) {
                return;
            }
            oldest = connections.removeFirst();
        }
        closeConnection.accept(oldest);
    }

    /** Called when {@code connection} is authenticated or closed. */
    public synchronized void removeConnection(C connection) {
        connections.remove(connection);
    }
}
