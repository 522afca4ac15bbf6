package dev.tuvalu.node.recovery;

import static dev.tuvalu.node.recovery.ClusterRecovery.waitUntil;

import com.google.common.base.Stopwatch;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.StorageFindings;
import dev.tuvalu.node.recovery.ClusterRecovery.StorageStarter;
import dev.tuvalu.storage.bookkeeper.StorageMembership;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Waits for the storage nodes that a repair needs: enough for a new ledger, and each that has shown its disk by refusing the
 * metadata. A repair discards what it cannot read, so without them it would discard intact data. Methods block.
 */
final class StorageAdmission {
    /** Restored metadata lists the storage nodes of its time as registered, until their sessions expire. */
    private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(7);

    private final MetadataStore metadata;
    private final Supplier<StorageStatus> status;
    private final Set<String> acceptedNames = new HashSet<>();

    StorageAdmission(MetadataStore metadata, Supplier<StorageStatus> status) {
        this.metadata = metadata;
        this.status = status;
    }

    /** Accepts and starts the nodes that refuse the metadata, and fails if a required one is missing after {@code timeout}. */
    void admitNodes(StorageStarter starter, Consumer<Map<String, Duration>> onRollbacks, Duration timeout)
            throws Exception {
        var rollbacks = new MetadataRollbacks(metadata);
        Stopwatch sinceLastMissing = Stopwatch.createStarted();
        // The restored metadata can list nodes that never return.
        var _ = waitUntil(timeout, () -> {
            Map<String, Duration> refusing = rollbacks.listRollbacks();
            if (!refusing.isEmpty()) {
                onRollbacks.accept(refusing);
                rollbacks.acceptRollbacks();
            }
            starter.startStorageNodes();
            if (!listNames("missing").isEmpty()) {
                sinceLastMissing.reset().start();
            }
            return hasRequiredNodes() && sinceLastMissing.elapsed().compareTo(REGISTRATION_TIMEOUT) > 0;
        });
        requireNodes(Duration.ZERO, "The logs stay locked until this command is run again");
    }

    /** Fails if a required node is missing after {@code timeout}, with a message that begins with {@code outcome}. */
    void requireNodes(Duration timeout, String outcome) throws Exception {
        if (!waitUntil(timeout, this::hasRequiredNodes)) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    ("%s: a repair needs %d writable storage nodes that can store a ledger, and each that has refused the coordinators' data."
                                    + " Writable: %s. Missing: %s. Start those without a disk on an empty directory")
                            .formatted(outcome, LedgerStore.COPY_COUNT, listNames("writable"), listNames("missing")));
        }
    }

    private boolean hasRequiredNodes() throws Exception {
        // A node consumes its acceptance before it registers, and until then can have a registration from the backup.
        List<String> unstartedNames = new StorageMembership(metadata).listAcceptedNames();
        acceptedNames.addAll(unstartedNames);
        return unstartedNames.isEmpty()
                && !listNames("writable").isEmpty()
                && new StorageFindings(status.get()).describeShortage().isEmpty()
                && Collections.disjoint(acceptedNames, listNames("missing"));
    }

    private List<String> listNames(String state) {
        return status.get().getNodesList().stream()
                .filter(node -> node.getState().equals(state))
                .map(StorageStatus.Node::getName)
                .toList();
    }
}
