package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.node.RecoveryPeers;
import dev.tuvalu.storage.StorageClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Repairs shard 0 of a cluster without writers, and fails at a chosen write of the metadata, as if the command were killed there. */
public final class InterruptedRepair implements MetadataStore {
    private static final String CHECKPOINT_PATH = "/checkpoints/" + StoredNames.getShardCheckpointName(0);

    private final MetadataStore store;
    private final boolean commitsCheckpoint;
    private final AtomicBoolean hasReachedCheckpoint = new AtomicBoolean();

    private InterruptedRepair(MetadataStore store, boolean commitsCheckpoint) {
        this.store = store;
        this.commitsCheckpoint = commitsCheckpoint;
    }

    /** Ends directly after the commit of the shard's checkpoint, or directly before it. */
    public static void runRepair(Config config, boolean commitsCheckpoint) throws Exception {
        try (var peers = new RecoveryPeers(config);
                StorageClient client = StorageClient.connect(config)) {
            var metadata = new InterruptedRepair(client.getStorage().metadata(), commitsCheckpoint);
            var context = new RecoveryContext(
                    peers.joinCluster(),
                    new Storage(metadata, client.getStorage().ledgers()),
                    client.createSalvage());
            context.runOnLoop(
                    () -> context.openLog(StoredNames.getDeltaLogName(0)).setLocked(true));
            for (int partition = 0; partition < context.node().schema().partitionCount(); partition++) {
                var log = context.openLog(StoredNames.getEventLogName(partition));
                context.runOnLoop(() -> log.setLocked(true));
            }
            assertThatThrownBy(() -> new ClusterRepair(context, /* replacesEverything= */ false).repairDamage(_ -> {}))
                    .hasStackTraceContaining("The repair is interrupted");
        }
    }

    @Override
    public CompletableFuture<VersionedValue> read(String path) {
        return store.read(path);
    }

    @Override
    public CompletableFuture<VersionedValue> readLinearizable(String path) {
        return store.readLinearizable(path);
    }

    @Override
    public CompletableFuture<Long> compareAndSet(String path, long expectedVersion, ByteString value) {
        boolean fails = path.equals(CHECKPOINT_PATH)
                ? hasReachedCheckpoint.getAndSet(true) || !commitsCheckpoint
                : hasReachedCheckpoint.get();
        return fails
                ? CompletableFuture.failedFuture(new IllegalStateException("The repair is interrupted at " + path))
                : store.compareAndSet(path, expectedVersion, value);
    }
}
