package dev.tuvalu.node;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.monitoring.ServerFaults;
import dev.tuvalu.storage.DiskProbe;
import dev.tuvalu.storage.proto.QuorumWait;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Makes each coordinator and storage node prove that it works, for {@code check-stop}. Thread-safe. */
record ServerProbe(DiskProbe disks, Transport transport, List<String> coordinators) {
    CompletableFuture<ServerFaults> findFaults() {
        return disks.probeDisks()
                .thenApplyAsync(this::addQuorumFaults, Thread::startVirtualThread)
                .exceptionally(error -> new ServerFaults(
                        Set.of(),
                        Set.of(),
                        Set.of(),
                        String.valueOf(EventLoop.unwrapFailure(error).getMessage())));
    }

    /** A coordinator outside the quorum still writes its counter, through another one's server. */
    private ServerFaults addQuorumFaults(DiskProbe.Result result) {
        Map<String, QuorumWait> waits = QuorumWaits.fetchWaits(transport, coordinators);
        Set<String> nonVoting = new HashSet<>(result.stalledCoordinators());
        for (String address : coordinators) {
            QuorumWait wait = waits.get(address);
            if (wait == null || !wait.getDisk().isEmpty()) {
                nonVoting.add(address);
            }
        }
        return new ServerFaults(nonVoting, result.stalledStorageNodes(), result.repairingStorageNodes(), "");
    }
}
