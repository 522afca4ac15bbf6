package dev.tuvalu.storage.zookeeper;

import java.io.IOException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.proto.ReplyHeader;
import org.apache.zookeeper.proto.RequestHeader;

/** A session with one ZooKeeper server, which can be ended without waiting for that server. */
public final class DisposableSession extends ZooKeeper {
    public static final int TIMEOUT_MILLIS = 5_000;
    static final WatchedEvent EXPIRY_EVENT = new WatchedEvent(EventType.None, KeeperState.Expired, null);

    private final String server;

    DisposableSession(String server) throws IOException {
        super(server, TIMEOUT_MILLIS, _ -> {});
        this.server = server;
    }

    String getServer() {
        return server;
    }

    /** Ends the session and tells its watchers, which then register on the next one. */
    void expire() {
        getTestable().queueEvent(EXPIRY_EVENT);
        close();
    }

    /**
     * Fails every pending and later call. Marking the connection closed is not enough: a connection attempt that
     * completes afterwards would mark it open again, with no thread left to serve its queue.
     */
    @Override
    public synchronized void close() {
        cnxn.queuePacket(
                new RequestHeader(0, ZooDefs.OpCode.closeSession),
                new ReplyHeader(),
                null,
                null,
                null,
                null,
                null,
                null,
                null);
        Thread.startVirtualThread(cnxn::disconnect);
    }
}
