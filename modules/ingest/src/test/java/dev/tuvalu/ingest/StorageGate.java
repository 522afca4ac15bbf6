package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.AppendInterceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Delays one node's metadata operations and appends on the paths with a given prefix, to script an interleaving. */
public final class StorageGate {
    private final List<Runnable> delayedOperations = new ArrayList<>();
    private final List<String> closedPrefixes = new ArrayList<>();

    public void closePaths(String prefix) {
        closedPrefixes.add(prefix);
    }

    /** Opens the paths, and runs the delayed operations that are no longer blocked. */
    public void openPaths(String prefix) {
        closedPrefixes.remove(prefix);
        List<Runnable> operations = List.copyOf(delayedOperations);
        delayedOperations.clear();
        operations.forEach(Runnable::run);
    }

    public int getDelayedCount() {
        return delayedOperations.size();
    }

    Storage wrapStorage(Storage storage) {
        return new Storage(wrapMetadata(storage.metadata()), wrapLedgers(storage.ledgers()));
    }

    private <T> CompletableFuture<T> runWhenOpen(String path, Supplier<CompletableFuture<T>> operation) {
        if (closedPrefixes.stream().noneMatch(path::startsWith)) {
            return operation.get();
        }
        var started = new CompletableFuture<CompletableFuture<T>>();
        delayedOperations.add(() -> started.complete(runWhenOpen(path, operation)));
        return started.thenCompose(Function.identity());
    }

    private MetadataStore wrapMetadata(MetadataStore store) {
        return new MetadataStore() {
            @Override
            public CompletableFuture<VersionedValue> read(String path) {
                return runWhenOpen(path, () -> store.read(path));
            }

            @Override
            public CompletableFuture<VersionedValue> readLinearizable(String path) {
                return runWhenOpen(path, () -> store.readLinearizable(path));
            }

            @Override
            public CompletableFuture<Long> compareAndSet(String path, long expectedVersion, ByteString value) {
                return runWhenOpen(path, () -> store.compareAndSet(path, expectedVersion, value));
            }
        };
    }

    private LedgerStore wrapLedgers(LedgerStore store) {
        return new AppendInterceptor(store) {
            @Override
            protected CompletableFuture<Long> interceptAppend(
                    LedgerLabel label, LedgerWriter writer, ByteString entry) {
                return runWhenOpen(label.path(), () -> writer.append(entry));
            }
        };
    }
}
