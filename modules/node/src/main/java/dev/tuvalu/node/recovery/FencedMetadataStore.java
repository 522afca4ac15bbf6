package dev.tuvalu.node.recovery;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.MetadataStore;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The metadata of one repair, whose writes fail once a later repair has begun. A write that is delayed after that check
 * has an expected version from before the later repair, which changes every log by locking it.
 */
final class FencedMetadataStore implements MetadataStore {
    private static final String REPAIR_ID_PATH = "/repair-id";

    private final MetadataStore store;
    private final ByteString repairId =
            ByteString.copyFromUtf8(UUID.randomUUID().toString());

    private FencedMetadataStore(MetadataStore store) {
        this.store = store;
    }

    /** Fences every earlier repair. */
    static CompletableFuture<MetadataStore> beginRepair(MetadataStore store) {
        var fenced = new FencedMetadataStore(store);
        return store.readLinearizable(REPAIR_ID_PATH)
                .thenCompose(stored -> store.compareAndSet(REPAIR_ID_PATH, stored.version(), fenced.repairId))
                .thenApply(_ -> fenced);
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
        return store.readLinearizable(REPAIR_ID_PATH).thenCompose(latest -> {
            if (!latest.value().equals(repairId)) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "Cannot write %s: a later \"tuvalu recover\" has superseded this one".formatted(path));
            }
            return store.compareAndSet(path, expectedVersion, value);
        });
    }
}
