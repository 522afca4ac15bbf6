package dev.tuvalu.storage;

import com.typesafe.config.Config;

/** A server in this process. {@link #start} validates the configuration and returns without waiting for peers. */
@SuppressWarnings("DoNotCallSuggester")
public final class StorageServer implements AutoCloseable {
    private StorageServer() {}

    public static StorageServer start(Config config) {
        throw new UnsupportedOperationException("StorageServer is not implemented");
    }

    @Override
    public void close() {}
}
