package dev.tuvalu.storage.bookkeeper;

import dev.tuvalu.storage.common.PrivateFields;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import java.util.List;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.versioning.Version;
import org.apache.zookeeper.Watcher.Event.KeeperState;

/**
 * BookKeeper's watches ignore a set of bookies whose version is not above that of the previous set. Versions fall when
 * the coordinators are restored from a backup, so they are comparable only within one connection to ZooKeeper.
 */
public final class RegistrationWatches {
    private RegistrationWatches() {}

    /** The new session makes each watch read its set again. */
    public static void resetVersionsOnConnection(BookKeeper client, FailoverZooKeeper zooKeeper) {
        RegistrationClient registry = client.getMetadataClientDriver().getRegistrationClient();
        for (String field : List.of("watchWritableBookiesTask", "watchReadOnlyBookiesTask")) {
            Runnable watch = PrivateFields.readField(registry, field, Runnable.class);
            zooKeeper.register(event -> {
                if (event.getState() == KeeperState.SyncConnected) {
                    PrivateFields.writeField(watch, "version", Version.NEW);
                }
            });
        }
    }
}
