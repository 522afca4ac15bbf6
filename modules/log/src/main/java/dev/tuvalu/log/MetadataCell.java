package dev.tuvalu.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/** One metadata path with a typed value. An absent path reads as the empty message. */
record MetadataCell<M extends MessageLite>(
        String path, Parser<M> parser, ToIntFunction<M> getFormatVersion, MetadataStore store, LoopFutures futures) {
    static final int FORMAT_VERSION = 2;

    record Versioned<M>(M value, long version) {}

    /** Another value has replaced the expected version, so the attempted write can no longer take effect. */
    static final class ConflictException extends TuvaluException {
        private static final long serialVersionUID = 1;

        ConflictException(String path, long expectedVersion, long version) {
            super(
                    ErrorCode.UNAVAILABLE,
                    "Another writer changed %s: expectedVersion=%d, version=%d"
                            .formatted(path, expectedVersion, version));
        }
    }

    LedgerLabel createLabel(long version) {
        return new LedgerLabel(path, version);
    }

    CompletableFuture<Versioned<M>> readPossiblyStale() {
        return futures.mapValue(store.read(path), this::decodeValue);
    }

    CompletableFuture<Versioned<M>> readLinearizable() {
        return futures.mapValue(store.readLinearizable(path), this::decodeValue);
    }

    /**
     * Replaces the value at {@code expectedVersion}. Any failure other than {@link ConflictException} leaves the
     * outcome unknown; repeating the call with equal arguments is safe and resolves it.
     */
    CompletableFuture<Versioned<M>> compareAndSet(long expectedVersion, M value) {
        ByteString bytes = value.toByteString();
        CompletableFuture<Long> written = futures.handleFailure(
                store.compareAndSet(path, expectedVersion, bytes),
                error -> futures.chainStage(store.readLinearizable(path), stored -> {
                    if (stored.version() == expectedVersion) {
                        return CompletableFuture.failedFuture(error);
                    }
                    if (stored.version() != expectedVersion + 1
                            || !stored.value().equals(bytes)) {
                        throw new ConflictException(path, expectedVersion, stored.version());
                    }
                    return CompletableFuture.completedFuture(stored.version());
                }));
        return futures.mapValue(written, version -> new Versioned<>(value, version));
    }

    private Versioned<M> decodeValue(VersionedValue stored) {
        return new Versioned<>(decodeMessage(path, parser, getFormatVersion, stored), stored.version());
    }

    static <M> M decodeMessage(
            String path, Parser<M> parser, ToIntFunction<M> getFormatVersion, VersionedValue stored) {
        M value;
        try {
            value = parser.parseFrom(stored.value());
        } catch (InvalidProtocolBufferException error) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL, "Corrupt metadata at %s: version=%d".formatted(path, stored.version()), error);
        }
        int formatVersion = getFormatVersion.applyAsInt(value);
        if (stored.version() != MetadataStore.ABSENT_VERSION && (formatVersion < 1 || formatVersion > FORMAT_VERSION)) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL,
                    "Unsupported metadata at %s: formatVersion=%d, expected 1 to %d"
                            .formatted(path, formatVersion, FORMAT_VERSION));
        }
        return value;
    }
}
