package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.storage.common.PrivateFields;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.net.BookieId;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookieRegistryTest {
    private static final int SESSION_TIMEOUT_MILLIS = 60_000;

    @Test
    void registrationSucceedsWhenTheClientRepeatsItsCreation(@TempDir Path directory) throws Exception {
        var factory = ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
        factory.startup(new ZooKeeperServer(directory.toFile(), directory.toFile(), SESSION_TIMEOUT_MILLIS / 20));
        String address = "127.0.0.1:" + factory.getLocalPort();
        var configuration = new ServerConfiguration().setMetadataServiceUri("zk://" + address + "/ledgers");
        try (BookieRegistry registry = BookieRegistry.connect(configuration, "machine")) {
            var _ = registry.createClusterIfAbsent();
            registry.getZooKeeper().close();
            PrivateFields.writeField(registry, "zk", new ZooKeeper(address, SESSION_TIMEOUT_MILLIS, _ -> {}) {
                @Override
                public String create(String path, byte[] data, List<ACL> acl, CreateMode mode)
                        throws KeeperException, InterruptedException {
                    super.create(path, data, acl, mode);
                    return super.create(path, data, acl, mode);
                }
            });

            registry.createRegistrationManager()
                    .registerBookie(BookieId.parse("bookie"), /* readOnly= */ false, BookieServiceInfo.EMPTY);

            assertThat(registry.isRegistered("bookie")).isTrue();
        } finally {
            factory.shutdown();
        }
    }
}
