package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.common.PendingHandshakes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.apache.zookeeper.server.NIOServerCnxn;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn.DisconnectReason;

/**
 * ZooKeeper's client listener, with the limits of {@link PendingHandshakes}. The stock one allocates up to 1 MiB for
 * every connection that announces a request. Public only because ZooKeeper instantiates it by reflection.
 */
public final class BoundedConnectionFactory extends NIOServerCnxnFactory {
    private final PendingHandshakes<Connection> handshakes =
            new PendingHandshakes<>(connection -> connection.close(DisconnectReason.CONNECTION_EXPIRED));

    @Override
    protected NIOServerCnxn createConnection(SocketChannel socket, SelectionKey key, SelectorThread selector)
            throws IOException {
        var connection = new Connection(socket, key, selector);
        handshakes.addConnection(connection);
        return connection;
    }

    @Override
    public boolean removeCnxn(NIOServerCnxn connection) {
        handshakes.removeConnection((Connection) connection);
        return super.removeCnxn(connection);
    }

    private final class Connection extends NIOServerCnxn {
        private boolean authenticated;

        Connection(SocketChannel socket, SelectionKey key, SelectorThread selector) throws IOException {
            super(getZooKeeperServer(), socket, key, BoundedConnectionFactory.this, selector);
        }

        /** Runs after each read, which takes one message or the start of one. */
        @Override
        public void enableSelectable() {
            if (!authenticated) {
                authenticated =
                        getAuthInfo().stream().anyMatch(id -> id.getScheme().equals("sasl"));
                if (authenticated) {
                    handshakes.removeConnection(this);
                } else if (incomingBuffer.capacity() > PendingHandshakes.MAX_MESSAGE_BYTES
                        || getPacketsReceived() > PendingHandshakes.MAX_MESSAGE_COUNT) {
                    incomingBuffer = ByteBuffer.allocate(0);
                    close(DisconnectReason.SASL_AUTH_FAILURE);
                }
            }
            super.enableSelectable();
        }
    }
}
