package dev.tuvalu.core.storage;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/**
 * Small versioned values under paths such as {@code /logs/events-3}. Every future completes within a bounded time. A
 * failed write has an unknown outcome, and may take effect later.
 */
public interface MetadataStore {
    /** The version of a path that was never written. The first write creates version 0. */
    long ABSENT_VERSION = -1;

    /** A value and its version; an absent path has an empty value and {@link #ABSENT_VERSION}. */
    record VersionedValue(ByteString value, long version) {}

    /** Reads a value, which may be out of date. */
    CompletableFuture<VersionedValue> read(String path);

    /** Reads a value that includes every write that completed before this call. */
    CompletableFuture<VersionedValue> readLinearizable(String path);

    /** Replaces the value if its version is {@code expectedVersion}, and returns {@code expectedVersion + 1}. */
    CompletableFuture<Long> compareAndSet(String path, long expectedVersion, ByteString value);
}
