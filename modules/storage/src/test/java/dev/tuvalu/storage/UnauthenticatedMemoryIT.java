package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.common.StorageSettings;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a connection without the cluster secret can make a listener hold. */
class UnauthenticatedMemoryIT extends StorageNodeFixture {
    /** Below the time after which ZooKeeper closes any connection without a session. */
    private static final int CLOSE_TIMEOUT_MILLIS = 8_000;

    enum Listener {
        BOOKIE,
        ZOOKEEPER
    }

    private final List<Socket> sockets = new ArrayList<>();

    UnauthenticatedMemoryIT() {
        super(/* repairDelay= */ "1h");
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        sockets.clear();
    }

    @ParameterizedTest
    @EnumSource
    void closesAConnectionThatAnnouncesALargeRequest(Listener listener) throws IOException {
        Socket socket = openSocket(listener);
        new DataOutputStream(socket.getOutputStream()).writeInt(1_000_000);
        assertClosed(socket);
    }

    @ParameterizedTest
    @EnumSource
    void closesTheOldestOfManyConnectionsAndStillAdmitsClients(Listener listener) throws IOException {
        for (int index = 0; index < 600; index++) {
            new DataOutputStream(openSocket(listener).getOutputStream()).writeInt(100);
        }
        assertClosed(sockets.getFirst());
        LedgerStore laterClient = cluster.connect().ledgers();
        assertRecoversEntries(laterClient, createLedger(ledgers, 10).getLedgerId(), 10);
    }

    private Socket openSocket(Listener listener) throws IOException {
        int port = listener == Listener.BOOKIE
                ? cluster.getStorageNodes().getFirst().getPort()
                : cluster.getCoordinators().getFirst().getPort() + StorageSettings.CLIENT_PORT_OFFSET;
        var socket = new Socket(InetAddress.ofLiteral(TestCluster.HOST), port);
        sockets.add(socket);
        return socket;
    }

    private static void assertClosed(Socket socket) throws IOException {
        socket.setSoTimeout(CLOSE_TIMEOUT_MILLIS);
        try {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        } catch (SocketException e) {
            assertThat(e).hasMessageContaining("reset");
        }
    }
}
