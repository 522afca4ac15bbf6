package dev.tuvalu.storage;

import com.typesafe.config.Config;
import dev.tuvalu.core.storage.Storage;
import java.util.concurrent.CompletableFuture;

/** A process's connection to the stores. {@link #connect} returns at once; calls fail until the services are up. */
@SuppressWarnings("DoNotCallSuggester")
public final class StorageClient implements AutoCloseable {
    private StorageClient() {}

    public static StorageClient connect(Config config) {
        throw new UnsupportedOperationException("StorageClient is not implemented");
    }

    public Storage getStorage() {
        throw new UnsupportedOperationException("StorageClient is not implemented");
    }

    /** Returns the number of registered storage nodes that accept writes. */
    public CompletableFuture<Integer> countWritableStorageNodes() {
        throw new UnsupportedOperationException("StorageClient is not implemented");
    }

    @Override
    public void close() {}
}
