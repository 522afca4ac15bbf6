package dev.tuvalu.node.recovery;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.storage.bookkeeper.LedgerSalvage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** The connections of one recovery, and its bridge to the classes that are confined to a loop. */
record RecoveryContext(NodeContext node, Storage storage, LedgerSalvage salvage) {
    /** Returns a context with a {@link FencedMetadataStore}. */
    RecoveryContext beginRepair() throws Exception {
        var metadata = runOnLoop(() -> FencedMetadataStore.beginRepair(storage.metadata()));
        return new RecoveryContext(node, new Storage(metadata, storage.ledgers()), salvage);
    }

    LogEditor openLog(String name) {
        return new LogEditor(name, storage, node.controlLoop());
    }

    CheckpointStore openCheckpoints(String name) {
        return new CheckpointStore(name, storage, node.controlLoop());
    }

    /** Starts {@code operation} on the loop, and returns its result or throws its failure. */
    <T> T runOnLoop(Supplier<CompletableFuture<T>> operation) throws Exception {
        try {
            return CompletableFuture.completedFuture(operation)
                    .thenComposeAsync(Supplier::get, node.controlLoop())
                    .join();
        } catch (CompletionException e) {
            throw EventLoop.unwrapFailure(e) instanceof Exception cause ? cause : e;
        }
    }
}
