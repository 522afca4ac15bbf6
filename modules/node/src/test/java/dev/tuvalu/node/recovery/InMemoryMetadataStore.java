package dev.tuvalu.node.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.MetadataStore;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Completes every call at once, for code that blocks. It has one writer, and so checks no version. */
final class InMemoryMetadataStore implements MetadataStore {
    private final Map<String, VersionedValue> values = new HashMap<>();

    @Override
    public CompletableFuture<VersionedValue> read(String path) {
        return completedFuture(values.getOrDefault(path, new VersionedValue(ByteString.EMPTY, ABSENT_VERSION)));
    }

    @Override
    public CompletableFuture<VersionedValue> readLinearizable(String path) {
        return read(path);
    }

    @Override
    public CompletableFuture<Long> compareAndSet(String path, long expectedVersion, ByteString value) {
        values.put(path, new VersionedValue(value, expectedVersion + 1));
        return completedFuture(expectedVersion + 1);
    }
}
