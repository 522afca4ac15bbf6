package dev.tuvalu.node;

import com.google.common.base.Suppliers;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.storage.StorageServer;
import dev.tuvalu.storage.common.PeriodicTask;
import dev.tuvalu.storage.proto.QuorumWait;
import dev.tuvalu.transport.NettyTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** While a storage node has no quorum of coordinators, it asks them for the claims of their clean stops, and confirms those. */
final class StopWitnessTask {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    private StopWitnessTask() {}

    static PeriodicTask start(StorageServer server, List<String> coordinators, SecuritySettings security) {
        // The listener is required, but nothing calls it.
        Supplier<Transport> transport = Suppliers.memoize(() -> NettyTransport.start("127.0.0.1", 0, security, 1));
        return PeriodicTask.start("stop-witness", POLL_INTERVAL, () -> {
            if (!server.isConnected()) {
                confirmClaims(server, transport.get(), coordinators);
            }
        });
    }

    private static void confirmClaims(StorageServer server, Transport transport, List<String> coordinators)
            throws IOException {
        for (Map.Entry<String, QuorumWait> wait :
                QuorumWaits.fetchWaits(transport, coordinators).entrySet()) {
            if (wait.getValue().hasClaim()) {
                server.confirmClaim(wait.getValue().getClaim())
                        .ifPresent(
                                confirmation -> QuorumWaits.sendConfirmation(transport, wait.getKey(), confirmation));
            }
        }
    }
}
