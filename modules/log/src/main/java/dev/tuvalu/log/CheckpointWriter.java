package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.log.MetadataCell.Versioned;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one checkpoint. Operations run in call order, one fragment at a time, and after a failure every later
 * operation fails. The caller paces the appends and ends with {@link #commit} or {@link #abort}.
 *
 * <p>An <em>attachment</em> is content that rarely changes. It has a ledger of its own, which the next checkpoint can retain.
 *
 * <p>Once a commit has been sent, its outcome may be unknown, so only {@link LedgerCollector} may delete the ledgers.
 */
public final class CheckpointWriter {

    private final MetadataCell<CheckpointMetadata> cell;
    private final LedgerStore ledgers;
    private final LoopFutures futures;
    private final Runnable onUnreadableAttachment;
    private final Versioned<CheckpointMetadata> replaced;
    private final CheckpointMetadata.Builder checkpoint =
            CheckpointMetadata.newBuilder().setFormatVersion(MetadataCell.FORMAT_VERSION);
    private final List<Long> createdLedgerIds = new ArrayList<>();
    private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(true);
    private @Nullable FragmentLedger ledger;
    private boolean retainsAttachments = true;
    private boolean finished;
    private boolean commitSent;

    CheckpointWriter(
            MetadataCell<CheckpointMetadata> cell,
            LedgerStore ledgers,
            Versioned<CheckpointMetadata> replaced,
            Runnable onUnreadableAttachment) {
        this.cell = cell;
        this.ledgers = ledgers;
        this.futures = cell.futures();
        this.replaced = replaced;
        this.onUnreadableAttachment = onUnreadableAttachment;
    }

    /** Completes once the chunk, which may have any size, is stored. */
    public CompletableFuture<Void> append(ByteString chunk) {
        checkState(!finished, "append after commit or abort: path=%s", cell.path());
        checkpoint.setChunkCount(checkpoint.getChunkCount() + 1).setByteCount(checkpoint.getByteCount() + chunk.size());
        for (ByteString fragment : ChunkFragments.splitChunk(chunk)) {
            enqueueOperation(() ->
                    ledger != null && ledger.isComplete() ? closeLedger() : CompletableFuture.completedFuture(true));
            enqueueOperation(() -> appendFragment(fragment));
        }
        return awaitOperations();
    }

    /** Makes this checkpoint independent of the committed one, whose ledgers may be lost. */
    public void disableRetention() {
        retainsAttachments = false;
    }

    /** Keeps an attachment of the committed checkpoint, and returns false if that has none with {@code key}. If its last
     * fragment is unreadable, this checkpoint fails, and the store's next one retains nothing. */
    public boolean retainAttachment(long key) {
        Optional<CheckpointLedger> attachment =
                retainsAttachments ? CheckpointReader.findAttachment(replaced.value(), key) : Optional.empty();
        attachment.ifPresent(retained -> {
            addAttachment(retained);
            enqueueOperation(() -> readLastFragment(retained));
        });
        return attachment.isPresent();
    }

    /** Completes once the attachment is stored. {@code key} is not 0, and determines {@code content}. */
    public CompletableFuture<Void> appendAttachment(long key, ByteString content) {
        checkState(!finished, "appendAttachment after commit or abort: path=%s", cell.path());
        enqueueOperation(() -> futures.chainStage(createLedger(), created -> {
            CompletableFuture<?> appended = CompletableFuture.completedFuture(true);
            for (ByteString fragment : ChunkFragments.splitChunk(content)) {
                appended = futures.chainStage(appended, _ -> created.appendFragment(fragment));
            }
            return futures.mapValue(
                    futures.chainStage(appended, _ -> created.closeLedger(ledgers, cell.path())),
                    closed -> addAttachment(closed.setAttachmentKey(key)
                            .setAttachmentByteCount(content.size())
                            .build()));
        }));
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

    private CheckpointMetadata.Builder addAttachment(CheckpointLedger attachment) {
        return checkpoint
                .addLedgers(attachment)
                .setByteCount(checkpoint.getByteCount() + attachment.getAttachmentByteCount());
    }

    private CompletableFuture<?> readLastFragment(CheckpointLedger attachment) {
        return futures.handleFailure(
                ledgers.read(
                        attachment.getLedgerId(), attachment.getEntryCount() - 1, 1, ChunkFragments.MAX_PAYLOAD_BYTES),
                error -> {
                    onUnreadableAttachment.run();
                    return CompletableFuture.failedFuture(error);
                });
    }

    private CompletableFuture<FragmentLedger> createLedger() {
        return futures.mapValue(ledgers.create(cell.createLabel(replaced.version())), created -> {
            createdLedgerIds.add(created.getLedgerId());
            return new FragmentLedger(created, futures);
        });
    }

    private CompletableFuture<Long> appendFragment(ByteString fragment) {
        if (ledger != null) {
            return ledger.appendFragment(fragment);
        }
        return futures.chainStage(createLedger(), created -> {
            ledger = created;
            return created.appendFragment(fragment);
        });
    }

    private CompletableFuture<?> closeLedger() {
        FragmentLedger open = ledger;
        ledger = null;
        return open == null
                ? CompletableFuture.completedFuture(true)
                : futures.mapValue(open.closeLedger(ledgers, cell.path()), closed -> checkpoint.addLedgers(closed));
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
        for (CheckpointLedger replacedLedger : Sets.difference(
                ImmutableSet.copyOf(replaced.value().getLedgersList()),
                ImmutableSet.copyOf(checkpoint.getLedgersList()))) {
            futures.ignoreOutcome(ledgers.delete(replacedLedger.getLedgerId()));
        }
    }

    private void deleteUnlistedLedgers() {
        if (!commitSent) {
            createdLedgerIds.forEach(ledgerId -> futures.ignoreOutcome(ledgers.delete(ledgerId)));
        }
    }
}
