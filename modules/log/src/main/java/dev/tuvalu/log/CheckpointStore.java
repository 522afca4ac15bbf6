package dev.tuvalu.log;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The latest committed checkpoint of one shard: a sequence of opaque chunks and the range of versions at which they
 * were copied. The oldest version of the committed checkpoint never decreases, so the log may be truncated below it.
 */
public final class CheckpointStore {
    static final String PATH_PREFIX = "/checkpoints/";

    private final MetadataCell<CheckpointMetadata> cell;
    private final LedgerStore ledgers;
    private final LoopFutures futures;
    /** The metadata version of a checkpoint of which an attachment was unreadable. */
    private long damagedVersion = MetadataStore.ABSENT_VERSION;

    public CheckpointStore(String name, Storage storage, EventLoop loop) {
        this.futures = new LoopFutures(loop);
        this.cell = createCell(PATH_PREFIX + name, storage.metadata(), futures);
        this.ledgers = storage.ledgers();
    }

    static MetadataCell<CheckpointMetadata> createCell(String path, MetadataStore store, LoopFutures futures) {
        return new MetadataCell<>(
                path, CheckpointMetadata.parser(), CheckpointMetadata::getFormatVersion, store, futures);
    }

    /** Starts a checkpoint. Of the checkpoints that begin from the same committed one, at most one commits. */
    public CompletableFuture<CheckpointWriter> begin() {
        return futures.mapValue(cell.readLinearizable(), replaced -> {
            var writer = new CheckpointWriter(cell, ledgers, replaced, () -> damagedVersion = replaced.version());
            if (replaced.version() == damagedVersion) {
                writer.disableRetention();
            }
            return writer;
        });
    }

    /** Returns the size of a recently committed checkpoint, or 0 without one. */
    public CompletableFuture<Long> readByteCount() {
        return futures.mapValue(
                cell.readPossiblyStale(), stored -> stored.value().getByteCount());
    }

    /** Returns, linearizably, the committed checkpoint's metadata, or the default instance. */
    public CompletableFuture<CheckpointMetadata> readMetadata() {
        return futures.mapValue(cell.readLinearizable(), MetadataCell.Versioned::value);
    }

    /** Replaces a checkpoint that is lost by one without chunks, whose {@code version} may be lower. */
    public CompletableFuture<?> resetCheckpoint(long version) {
        CheckpointMetadata empty = CheckpointMetadata.newBuilder()
                .setFormatVersion(MetadataCell.FORMAT_VERSION)
                .setOldestVersion(version)
                .setNewestVersion(version)
                .build();
        return futures.chainStage(cell.readLinearizable(), stored -> cell.compareAndSet(stored.version(), empty));
    }

    /** Returns, linearizably, the committed checkpoint. No chunk is read until the reader is used. */
    public CompletableFuture<Optional<CheckpointReader>> readLatest() {
        return futures.mapValue(
                cell.readLinearizable(),
                stored -> stored.version() == MetadataStore.ABSENT_VERSION
                        ? Optional.empty()
                        : Optional.of(new CheckpointReader(stored.value(), ledgers, futures)));
    }
}
