package dev.tuvalu.storage.zookeeper;

import static dev.tuvalu.storage.common.BlockingCalls.startCall;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.MetadataStore;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;

/**
 * Stores each path in one child znode of the root, named by the URL-encoded path, so that writing {@code /a/b} does
 * not create {@code /a}. A value's version is its znode's version. The root and its children have a creator-only ACL.
 */
public final class ZooKeeperMetadataStore implements MetadataStore {
    /** ZooKeeper closes a connection that sends a request of 1 MiB. */
    public static final int MAX_VALUE_BYTES = 1_000_000;

    private final ZooKeeper zooKeeper;
    private final String root;

    public ZooKeeperMetadataStore(ZooKeeper zooKeeper, String root) {
        this.zooKeeper = zooKeeper;
        this.root = root;
    }

    static String getZnodePath(String root, String path) {
        return root + "/" + URLEncoder.encode(path, UTF_8);
    }

    /**
     * Makes later reads on {@code zooKeeper} include every write that has completed. It commits an empty transaction,
     * because a deposed leader would respond to {@code sync} without consulting a quorum.
     */
    public static void awaitCompletedWrites(ZooKeeper zooKeeper) throws InterruptedException, KeeperException {
        zooKeeper.multi(List.of(Op.check("/", -1)));
    }

    @Override
    public CompletableFuture<VersionedValue> read(String path) {
        return startCall("read " + path, () -> readZnode(path));
    }

    @Override
    public CompletableFuture<VersionedValue> readLinearizable(String path) {
        return startCall("read " + path, () -> {
            awaitCompletedWrites(zooKeeper);
            return readZnode(path);
        });
    }

    @Override
    public CompletableFuture<Long> compareAndSet(String path, long expectedVersion, ByteString value) {
        return startCall("write %s at expectedVersion=%d".formatted(path, expectedVersion), () -> {
            if (value.size() > MAX_VALUE_BYTES) {
                throw new TuvaluException(
                        ErrorCode.TOO_LARGE,
                        "The value of %s has %d bytes; the limit is %d".formatted(path, value.size(), MAX_VALUE_BYTES));
            }
            String znode = getZnodePath(root, path);
            if (expectedVersion == ABSENT_VERSION) {
                createZnode(znode, value.toByteArray(), ZooDefs.Ids.CREATOR_ALL_ACL);
            } else {
                zooKeeper.setData(znode, value.toByteArray(), Math.toIntExact(expectedVersion));
            }
            return expectedVersion + 1;
        });
    }

    /** Restricts metadata that was created with an open ACL. The root comes last, so an interruption is harmless. */
    public void restrictAccess() throws InterruptedException, KeeperException {
        if (zooKeeper.exists(root, false) != null && ZooKeeperSecurity.isOpenToAnyone(zooKeeper, root)) {
            for (String child : zooKeeper.getChildren(root, false)) {
                zooKeeper.setACL(root + "/" + child, ZooDefs.Ids.CREATOR_ALL_ACL, -1);
            }
            zooKeeper.setACL(root, ZooDefs.Ids.CREATOR_ALL_ACL, -1);
        }
    }

    /** The root's ancestors stay open, because other clusters may have their roots below them. */
    private void createZnode(String znode, byte[] data, List<ACL> acl) throws InterruptedException, KeeperException {
        try {
            zooKeeper.create(znode, data, acl, CreateMode.PERSISTENT);
        } catch (KeeperException.NoNodeException _) {
            String parent = znode.substring(0, znode.lastIndexOf('/'));
            try {
                createZnode(parent, new byte[0], parent.equals(root) ? acl : ZooDefs.Ids.OPEN_ACL_UNSAFE);
            } catch (KeeperException.NodeExistsException _) {
                // Another client has created the parent.
            }
            zooKeeper.create(znode, data, acl, CreateMode.PERSISTENT);
        }
    }

    private VersionedValue readZnode(String path) throws InterruptedException, KeeperException {
        Stat stat = new Stat();
        try {
            byte[] data = zooKeeper.getData(getZnodePath(root, path), false, stat);
            return new VersionedValue(UnsafeByteOperations.unsafeWrap(data), stat.getVersion());
        } catch (KeeperException.NoNodeException e) {
            return new VersionedValue(ByteString.EMPTY, ABSENT_VERSION);
        }
    }
}
