package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerPlacement;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState;
import dev.tuvalu.storage.common.BlockingCalls;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import dev.tuvalu.storage.zookeeper.ZooKeeperMetadataStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.OpenBuilder;
import org.apache.zookeeper.ZooKeeper;

/** Ledgers in BookKeeper: every entry is sent to three bookies, and is committed once the quorum of {@link LedgerPlacement} has fsynced it. */
public final class BookKeeperLedgerStore implements LedgerStore {
    /** Connections are authenticated, and BookKeeper would store a password beside the ledger in clear text. */
    private static final byte[] NO_PASSWORD = {};

    private static final int MAX_ATTEMPTS = 4;

    /** {@code GuardedLedgerStorage} restores fences at a start, and BookKeeper keeps that of a deleted ledger for 7 days. */
    private static final Duration BUNDLED_FENCE_MEMORY = Duration.ofDays(1);

    private final CompletableFuture<BookKeeperConnection> connection;
    private final ZooKeeper zooKeeper;
    private final String cluster;
    private final StorageMembership membership;
    private final boolean usesBundledBookies;
    private final Supplier<StorageStatus> status;
    private final ReadHandles readHandles;
    private final SlowEntryReader slowEntryReader = new SlowEntryReader();

    /** {@code entries} is empty if the request for the first one has timed out. */
    private record ReadResult(List<ByteString> entries, LedgerMetadata metadata) {}

    private interface Operation<T> {
        T run(BookKeeperConnection bookKeeper) throws Exception;
    }

    public BookKeeperLedgerStore(
            CompletableFuture<BookKeeperConnection> connection,
            ZooKeeper zooKeeper,
            String cluster,
            StorageMembership membership,
            boolean usesBundledBookies,
            Supplier<StorageStatus> status) {
        this.membership = membership;
        this.usesBundledBookies = usesBundledBookies;
        this.status = status;
        this.connection = connection;
        this.zooKeeper = zooKeeper;
        this.cluster = cluster;
        this.readHandles = new ReadHandles(() -> zooKeeper.getState().isConnected());
    }

    @Override
    public CompletableFuture<LedgerWriter> create(LedgerLabel label) {
        return startOperation("create a ledger for " + label.path(), bookKeeper -> {
            MachineAwarePlacement placement = bookKeeper.placement();
            bookKeeper.reloadZones(membership);
            LedgerHandle handle = (LedgerHandle) await(bookKeeper
                    .client()
                    .newCreateLedgerOp()
                    .withEnsembleSize(COPY_COUNT)
                    .withWriteQuorumSize(COPY_COUNT)
                    .withAckQuorumSize(placement.chooseAckQuorum().orElseThrow(() -> createPlacementFailure(placement)))
                    .withDigestType(DigestType.CRC32C)
                    .withPassword(NO_PASSWORD)
                    .withCustomMetadata(LedgerLabels.encodeLabel(cluster, label))
                    .execute());
            bookKeeper.reloadBookieAddresses();
            checkIdIsUnused(bookKeeper, handle);
            readHandles.recordHandle(handle);
            return new BookKeeperLedgerWriter(handle, bookKeeper);
        });
    }

    /** Metadata that was rolled back repeats ledger IDs until the bookies have noticed, and the ledger would have another's entries. */
    private void checkIdIsUnused(BookKeeperConnection bookKeeper, LedgerHandle handle) throws Exception {
        LedgerMetadata metadata = handle.getLedgerMetadata();
        // With further bookies, a single one of this ensemble can have the entries. Waiting for each would delay every
        // failover beside a paused bookie, and a rollback always follows an outage.
        boolean needsEveryResponse = zooKeeper instanceof FailoverZooKeeper failover
                && failover.hasRecentOutage()
                && Math.max(
                                membership.listMembers().size(),
                                bookKeeper.placement().getRegisteredBookies().size())
                        > COPY_COUNT;
        int quorumSize = needsEveryResponse ? COPY_COUNT : metadata.getAckQuorumSize();
        // A registered bookie has the timeout of an append, so the probe refuses no ensemble that could store the
        // ledger.
        EntryState state = new LedgerProbe(
                        bookKeeper, metadata, Set.copyOf(metadata.getEnsembleAt(0)), /* fences= */ false)
                .findAnyEntry(quorumSize);
        if (state == EntryState.ABSENT) {
            return;
        }
        var _ = handle.closeAsync();
        if (state == EntryState.UNREACHABLE) {
            String message = "Cannot create ledger %d: fewer than %d of its storage nodes %s have responded"
                    .formatted(handle.getId(), quorumSize, metadata.getEnsembleAt(0));
            // One silent bookie is no evidence against this writer's links.
            throw needsEveryResponse
                    ? new TuvaluException(ErrorCode.UNAVAILABLE, message)
                    : new EnsembleUnreachableException(message);
        }
        throw new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "Cannot create ledger %d: a storage node has entries with that ID, so the coordinators' data is older than its disk"
                        .formatted(handle.getId()));
    }

    @Override
    public CompletableFuture<Long> recover(long ledgerId) {
        return startOperation("recover ledger " + ledgerId, bookKeeper -> {
            // A recovery can change the ensemble.
            bookKeeper.reloadZones(membership);
            LedgerHandle handle;
            try {
                handle = openLedger(bookKeeper, ledgerId, /* fence= */ true);
            } catch (BKException.BKLedgerRecoveryException
                    | BKException.BKUnauthorizedAccessException
                    | BKException.BKTimeoutException _) {
                bookKeeper.reloadBookieAddresses();
                ExhaustiveRecovery.closeLedger(bookKeeper, membership, ledgerId);
                handle = openLedger(bookKeeper, ledgerId, /* fence= */ true);
            } catch (BKException.BKNoSuchLedgerExistsOnMetadataServerException e) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "Cannot recover ledger %d: %s. %s".formatted(ledgerId, e.getMessage(), RECOVERY_ADVICE),
                        e);
            }
            readHandles.recordHandle(handle);
            ReadHandles.releaseHandle(handle);
            // When recoveries race, only the metadata tells which result was committed.
            return handle.getLedgerMetadata().getLastEntryId() + 1;
        });
    }

    @Override
    public CompletableFuture<Boolean> isEndUnproven(long ledgerId) {
        return startOperation(
                "read the state of ledger " + ledgerId,
                bookKeeper -> bookKeeper
                        .readMetadata(ledgerId)
                        .filter(metadata -> LedgerLabels.isEndUnproven(metadata.getCustomMetadata()))
                        .isPresent());
    }

    @Override
    public Duration getFenceMemory() {
        return usesBundledBookies ? BUNDLED_FENCE_MEMORY : LedgerStore.super.getFenceMemory();
    }

    @Override
    public CompletableFuture<Boolean> isOpen(long ledgerId) {
        return startOperation("read the state of ledger " + ledgerId, bookKeeper -> {
            ZooKeeperMetadataStore.awaitCompletedWrites(zooKeeper);
            return bookKeeper
                    .readMetadata(ledgerId)
                    .filter(metadata -> metadata.getState() == LedgerMetadata.State.OPEN)
                    .isPresent();
        });
    }

    @Override
    public CompletableFuture<List<ByteString>> read(long ledgerId, long firstEntry, int maxCount, int maxBytes) {
        return startOperation(
                        "read entry %d of ledger %d".formatted(firstEntry, ledgerId),
                        bookKeeper -> readEntries(bookKeeper, ledgerId, firstEntry, maxCount, maxBytes))
                .exceptionally(error -> {
                    boolean mayLackData = error.getCause() instanceof BKException cause
                            && !(cause instanceof BKException.ZKException);
                    throw new TuvaluException(
                            ErrorCode.UNAVAILABLE,
                            error.getMessage() + (mayLackData ? ". " + RECOVERY_ADVICE : ""),
                            error);
                })
                .thenCompose(result -> result.entries().isEmpty()
                        ? slowEntryReader
                                .readEntry(connection.resultNow(), result.metadata(), firstEntry)
                                .thenApply(List::of)
                        : CompletableFuture.completedFuture(result.entries()));
    }

    private ReadResult readEntries(
            BookKeeperConnection bookKeeper, long ledgerId, long firstEntry, int maxCount, int maxBytes)
            throws Exception {
        LedgerHandle handle =
                readHandles.getHandle(ledgerId, () -> openLedger(bookKeeper, ledgerId, /* fence= */ false));
        try {
            LedgerReader reader = new LedgerReader(handle, firstEntry, maxCount, maxBytes);
            // Bookies before release 4.17 answer a batch read by closing the connection.
            return new ReadResult(
                    usesBundledBookies && bookKeeper.supportsBatchReads() ? reader.readBatches() : reader.readSingly(),
                    handle.getLedgerMetadata());
        } catch (BKException.BKTimeoutException _) {
            return new ReadResult(List.of(), handle.getLedgerMetadata());
        } catch (BKException e) {
            readHandles.invalidateHandle(ledgerId);
            // GuardedLedgerStorage explains why that code means a missing entry.
            throw e instanceof BKException.BKUnauthorizedAccessException ? new BKException.BKNoSuchEntryException() : e;
        }
    }

    @Override
    public CompletableFuture<Void> delete(long ledgerId) {
        return startOperation("delete ledger " + ledgerId, bookKeeper -> {
            readHandles.removeLedger(ledgerId);
            return await(bookKeeper
                    .client()
                    .newDeleteLedgerOp()
                    .withLedgerId(ledgerId)
                    .execute());
        });
    }

    @Override
    public CompletableFuture<List<LabeledLedger>> listLedgers() {
        return startOperation("list the ledgers", BookKeeperConnection::listLedgerIds)
                .thenCompose(ledgerIds -> {
                    List<LabeledLedger> ledgers = new ArrayList<>();
                    CompletableFuture<?> lastPage = CompletableFuture.completedFuture(true);
                    for (List<Long> page : Lists.partition(ledgerIds, BookKeeperConnection.MAX_CONCURRENT_READS)) {
                        lastPage = lastPage.thenCompose(_ -> readLabels(page)).thenApply(ledgers::addAll);
                    }
                    return lastPage.thenApply(_ -> ledgers);
                });
    }

    @Override
    public StorageStatus getStatus() {
        return status.get();
    }

    /** Each page has a timeout of its own, so that a listing of any length can complete. */
    private CompletableFuture<List<LabeledLedger>> readLabels(List<Long> ledgerIds) {
        return startOperation("read the labels from ledger " + ledgerIds.getFirst(), bookKeeper -> {
            List<LabeledLedger> ledgers = new ArrayList<>();
            for (LedgerMetadata metadata : bookKeeper.readExistingMetadata(ledgerIds)) {
                LedgerLabels.decodeLabel(cluster, metadata.getCustomMetadata())
                        .ifPresent(label -> ledgers.add(new LabeledLedger(metadata.getLedgerId(), label)));
            }
            return ledgers;
        });
    }

    /** Every operation is safe to repeat: a repeated creation only leaves a labeled ledger for garbage collection. */
    private <T> CompletableFuture<T> startOperation(String description, Operation<T> operation) {
        return BlockingCalls.startCall(description, () -> {
            BookKeeperConnection bookKeeper = await(connection);
            var backoff = new Backoff(Duration.ofMillis(50), Duration.ofMillis(200), ThreadLocalRandom.current());
            for (int attempt = 1; ; attempt++) {
                try {
                    return operation.run(bookKeeper);
                } catch (BKException e) {
                    if (attempt == MAX_ATTEMPTS
                            || e instanceof BKException.BKNoSuchLedgerExistsOnMetadataServerException) {
                        throw e;
                    }
                    bookKeeper.reloadBookieAddresses();
                    Thread.sleep(backoff.nextDelay());
                }
            }
        });
    }

    private LedgerHandle openLedger(BookKeeperConnection bookKeeper, long ledgerId, boolean fence) throws Exception {
        OpenBuilder operation = bookKeeper
                .client()
                .newOpenLedgerOp()
                .withLedgerId(ledgerId)
                .withRecovery(fence)
                .withDigestType(DigestType.CRC32C)
                .withPassword(NO_PASSWORD);
        try {
            return (LedgerHandle) await(operation.execute());
        } catch (BKException.BKNoSuchLedgerExistsOnMetadataServerException _) {
            // The ID may have come from a node whose ZooKeeper server is ahead of this client's.
            ZooKeeperMetadataStore.awaitCompletedWrites(zooKeeper);
            return (LedgerHandle) await(operation.execute());
        }
    }

    private static TuvaluException createPlacementFailure(MachineAwarePlacement placement) {
        return new TuvaluException(
                ErrorCode.UNAVAILABLE,
                ("Cannot create a ledger: it needs %d writable storage nodes with different values of node.machine,"
                                + " and in two zones if the cluster has several. Writable: %s. Read-only, below storage.min_free_space: %s")
                        .formatted(COPY_COUNT, placement.getWritableBookies(), placement.getReadOnlyBookies()));
    }
}
