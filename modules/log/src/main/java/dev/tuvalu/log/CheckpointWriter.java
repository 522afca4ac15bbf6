package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.log.MetadataCell.Versioned;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one checkpoint. Operations run in call order, one fragment at a time, and after a failure every later
 * operation fails. The caller paces the appends and ends with {@link #commit} or {@link #abort}.
 *
 * <p>Once a commit has been sent, its outcome may be unknown, so only {@link LedgerCollector} may delete the ledgers.
 */
public final class CheckpointWriter {
    /** Several ledgers spread a checkpoint over the storage nodes. */
    private static final long LEDGER_MAX_BYTES = 128 << 20;

    /** Storage recovery fences a degraded ledger that stays open, but repairs a closed one. */
    private static final Duration DEGRADED_LEDGER_MAX_AGE = Duration.ofSeconds(5);

    private final MetadataCell<CheckpointMetadata> cell;
    private final LedgerStore ledgers;
    private final LoopFutures futures;
    private final Versioned<CheckpointMetadata> replaced;
    private final CheckpointMetadata.Builder checkpoint =
            CheckpointMetadata.newBuilder().setFormatVersion(MetadataCell.FORMAT_VERSION);
    private final List<Long> createdLedgerIds = new ArrayList<>();
    private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(true);
    private @Nullable LedgerWriter ledger;
    private long ledgerCreatedAtNanos;
    private long ledgerEntryCount;
    private long ledgerByteCount;
    private boolean finished;
    private boolean commitSent;

    CheckpointWriter(
            MetadataCell<CheckpointMetadata> cell, LedgerStore ledgers, Versioned<CheckpointMetadata> replaced) {
        this.cell = cell;
        this.ledgers = ledgers;
        this.futures = cell.futures();
        this.replaced = replaced;
    }

    /** Completes once the chunk, which may have any size, is stored. */
    public CompletableFuture<Void> append(ByteString chunk) {
        checkState(!finished, "append after commit or abort: path=%s", cell.path());
        checkpoint.setChunkCount(checkpoint.getChunkCount() + 1).setByteCount(checkpoint.getByteCount() + chunk.size());
        for (ByteString fragment : ChunkFragments.splitChunk(chunk)) {
            enqueueOperation(() -> isLedgerComplete() ? closeLedger() : CompletableFuture.completedFuture(true));
            enqueueOperation(() -> appendFragment(fragment));
        }
        return awaitOperations();
    }

    /**
     * Verifies the ledgers, makes this the committed checkpoint and deletes the previous one. Fails when {@code
     * oldestVersion} would decrease or another checkpoint has been committed since this one began. After a failure the
     * checkpoint may be committed, but the caller must not truncate the log for it.
     */
    public CompletableFuture<Void> commit(long oldestVersion, long newestVersion) {
        checkState(!finished, "commit after commit or abort: path=%s", cell.path());
        finished = true;
        checkpoint.setOldestVersion(oldestVersion).setNewestVersion(newestVersion);
        enqueueOperation(this::closeLedger);
        enqueueOperation(this::storeMetadata);
        futures.loop().onComplete(lastOperation, _ -> deleteReplacedLedgers(), _ -> deleteUnlistedLedgers());
        return awaitOperations();
    }

    /** Deletes what was written. Has no effect after {@link #commit}. */
    public void abort() {
        if (!finished) {
            finished = true;
            futures.loop().onComplete(lastOperation, _ -> deleteUnlistedLedgers(), _ -> deleteUnlistedLedgers());
        }
    }

    private void enqueueOperation(Supplier<CompletableFuture<?>> operation) {
        lastOperation = futures.chainStage(lastOperation, _ -> operation.get());
    }

    private CompletableFuture<Void> awaitOperations() {
        return CompletableFuture.allOf(lastOperation);
    }

    private boolean isLedgerComplete() {
        long ageNanos = futures.loop().getNanos() - ledgerCreatedAtNanos;
        return ledger != null
                && (ledgerByteCount >= LEDGER_MAX_BYTES
                        || (ledger.isDegraded() && ageNanos >= DEGRADED_LEDGER_MAX_AGE.toNanos()));
    }

    private CompletableFuture<Long> appendFragment(ByteString fragment) {
        if (ledger == null) {
            return futures.chainStage(ledgers.create(cell.createLabel(replaced.version())), created -> {
                createdLedgerIds.add(created.getLedgerId());
                ledger = created;
                ledgerCreatedAtNanos = futures.loop().getNanos();
                ledgerEntryCount = 0;
                ledgerByteCount = 0;
                return appendFragment(fragment);
            });
        }
        ledgerEntryCount++;
        ledgerByteCount += fragment.size();
        return ledger.append(fragment);
    }

    /** Closes the current ledger and verifies its stored length, which a concurrent recovery could have shortened. */
    private CompletableFuture<?> closeLedger() {
        if (ledger == null) {
            return CompletableFuture.completedFuture(true);
        }
        long ledgerId = ledger.getLedgerId();
        CompletableFuture<Long> storedCount = futures.chainStage(ledger.close(), _ -> ledgers.recover(ledgerId));
        ledger = null;
        return futures.mapValue(storedCount, entryCount -> {
            if (entryCount != ledgerEntryCount) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "A ledger of %s is incomplete: ledgerId=%d, entryCount=%d, expected %d"
                                .formatted(cell.path(), ledgerId, entryCount, ledgerEntryCount));
            }
            return checkpoint.addLedgers(
                    CheckpointLedger.newBuilder().setLedgerId(ledgerId).setEntryCount(entryCount));
        });
    }

    private CompletableFuture<?> storeMetadata() {
        long committedOldestVersion = replaced.value().getOldestVersion();
        if (checkpoint.getOldestVersion() < committedOldestVersion) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "%s has a newer checkpoint: oldestVersion=%d, committedOldestVersion=%d"
                            .formatted(cell.path(), checkpoint.getOldestVersion(), committedOldestVersion));
        }
        commitSent = true;
        return cell.compareAndSet(replaced.version(), checkpoint.build());
    }

    private void deleteReplacedLedgers() {
        for (CheckpointLedger replacedLedger : replaced.value().getLedgersList()) {
            futures.ignoreOutcome(ledgers.delete(replacedLedger.getLedgerId()));
        }
    }

    private void deleteUnlistedLedgers() {
        if (!commitSent) {
            createdLedgerIds.forEach(ledgerId -> futures.ignoreOutcome(ledgers.delete(ledgerId)));
        }
    }
}
