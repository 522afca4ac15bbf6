package dev.tuvalu.storage;

import com.typesafe.config.Config;

/** A server in this process. {@link #start} validates the configuration and returns without waiting for peers. */
@SuppressWarnings("DoNotCallSuggester")
public final class CoordinatorServer implements AutoCloseable {
    private CoordinatorServer() {}

    public static CoordinatorServer start(Config config) {
        throw new UnsupportedOperationException("CoordinatorServer is not implemented");
    }

    @Override
    public void close() {}
}
