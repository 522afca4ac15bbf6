package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import dev.tuvalu.storage.disk.StoredEntries;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.util.ReferenceCounted;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.LedgerMetadataFormat.DigestType;
import org.apache.bookkeeper.proto.checksum.DigestManager;

/**
 * Reads an entry from every bookie of one ledger and waits for all responses, where BookKeeper's client stops at the first
 * that suffice. Methods block; not thread-safe.
 */
final class LedgerProbe {
    /** The state of one entry on one bookie; {@code GuardedLedgerStorage} explains the ways to lack it. */
    enum EntryState {
        PRESENT("has it"),
        ABSENT("never had it"),
        RESTARTED("lacks it, and has restarted"),
        UNPROVEN("lacks it, on a copied or torn disk"),
        LOST("lacks it, on an old or corrupt disk"),
        UNREACHABLE("is unreachable");

        private final String description;

        EntryState(String description) {
            this.description = description;
        }
    }

    /** {@code copies} are intact, in the layout of {@link StoredEntries}. */
    record ProbeResult(long entryId, Map<BookieId, EntryState> states, List<ByteBuffer> copies) {
        List<BookieId> listBookies(EntryState... selectedStates) {
            return states.keySet().stream()
                    .filter(bookie -> List.of(selectedStates).contains(states.get(bookie)))
                    .toList();
        }

        String describeStates() {
            return states.entrySet().stream()
                    .map(state -> state.getKey() + " " + state.getValue().description)
                    .collect(Collectors.joining("; "));
        }
    }

    private record Response(EntryState state, Optional<ByteBuffer> copy) {}

    private static final byte[] NO_PASSWORD = {};

    /** BookKeeper's recovery has already waited for such a bookie, and two whole timeouts would exceed the caller's. */
    private static final long UNREGISTERED_TIMEOUT_SECONDS = 2;

    /** A bookie that has an entry reads its disk, so it tends to respond after those that have none. */
    private static final long TIMEOUT_AFTER_QUORUM_MILLIS = 50;

    private static final Response NO_RESPONSE = new Response(EntryState.UNREACHABLE, Optional.empty());

    private final BookieClient client;
    private final Set<BookieId> registeredBookies;
    private final int readFlags;
    private final boolean usesProtocolV2;
    private final LedgerMetadata metadata;
    private final byte[] ledgerKey = StoredEntries.createLedgerKey();
    /** They receive no further requests, because each request to a paused bookie would take the whole timeout. */
    private final Set<BookieId> unreachableBookies = new HashSet<>();

    /** Every request of this probe fences the ledger. */
    LedgerProbe(BookKeeperConnection bookKeeper, LedgerMetadata metadata) throws Exception {
        this(bookKeeper, metadata, bookKeeper.readRegisteredBookies(), /* fences= */ true);
    }

    LedgerProbe(
            BookKeeperConnection bookKeeper, LedgerMetadata metadata, Set<BookieId> registeredBookies, boolean fences) {
        this.registeredBookies = registeredBookies;
        this.readFlags =
                fences ? BookieProtocol.FLAG_DO_FENCING | BookieProtocol.FLAG_HIGH_PRIORITY : BookieProtocol.FLAG_NONE;
        this.client = bookKeeper.client().getClientCtx().getBookieClient();
        this.usesProtocolV2 = bookKeeper.supportsBatchReads();
        this.metadata = metadata;
    }

    Set<BookieId> getUnreachableBookies() {
        return Set.copyOf(unreachableBookies);
    }

    /** Returns the last entry that each bookie of the last ensemble has. */
    ProbeResult readLastEntries() throws Exception {
        return readFromBookies(
                BookieProtocol.LAST_ADD_CONFIRMED,
                metadata.getAllEnsembles().lastEntry().getValue());
    }

    /** Returns {@link #combineStates} of the last entries in the first ensemble, of which {@code quorumSize} bookies must respond. */
    EntryState findAnyEntry(int quorumSize) throws InterruptedException {
        List<BookieId> bookies = metadata.getEnsembleAt(0);
        var states = new LinkedBlockingQueue<EntryState>();
        for (BookieId bookie : bookies) {
            var _ = sendRead(bookie, BookieProtocol.LAST_ADD_CONFIRMED)
                    .thenAccept(response -> states.add(response.state()));
        }
        return combineStates(states, bookies.size(), quorumSize);
    }

    /**
     * Returns {@code PRESENT} if a bookie has an entry, otherwise {@code ABSENT} if {@code quorumSize} bookies
     * have none, and otherwise {@code UNREACHABLE}. After that quorum, it waits only briefly for the others.
     */
    static EntryState combineStates(BlockingQueue<EntryState> states, int bookieCount, int quorumSize)
            throws InterruptedException {
        int absentCount = 0;
        for (int index = 0; index < bookieCount; index++) {
            EntryState state = absentCount < quorumSize
                    ? states.take()
                    : states.poll(TIMEOUT_AFTER_QUORUM_MILLIS, TimeUnit.MILLISECONDS);
            if (state == EntryState.PRESENT) {
                return EntryState.PRESENT;
            }
            absentCount += state == EntryState.ABSENT ? 1 : 0;
        }
        return absentCount < quorumSize ? EntryState.UNREACHABLE : EntryState.ABSENT;
    }

    ProbeResult readEntry(long entryId) throws Exception {
        return readFromBookies(entryId, metadata.getEnsembleAt(entryId));
    }

    /** Returns {@code entry} with {@code RESTARTED} for each {@code UNPROVEN} on a current disk. */
    ProbeResult identifyRestarts(ProbeResult entry) throws Exception {
        var states = new LinkedHashMap<>(entry.states());
        readFromBookies(GuardedLedgerStorage.CURRENT_DISK_ENTRY_ID, entry.listBookies(EntryState.UNPROVEN))
                .listBookies(EntryState.ABSENT)
                .forEach(bookie -> states.put(bookie, EntryState.RESTARTED));
        return new ProbeResult(entry.entryId(), states, entry.copies());
    }

    /** Sends an entry to the reachable bookies that lack it, and returns when they have fsynced it. */
    void replicateEntry(ProbeResult entry) throws Exception {
        for (Map.Entry<BookieId, EntryState> state : entry.states().entrySet()) {
            if (state.getValue() != EntryState.PRESENT && state.getValue() != EntryState.UNREACHABLE) {
                writeEntry(state.getKey(), entry.entryId(), entry.copies().getFirst());
            }
        }
    }

    private ProbeResult readFromBookies(long entryId, List<BookieId> bookies) throws Exception {
        List<CompletableFuture<Response>> requests =
                bookies.stream().map(bookie -> sendRead(bookie, entryId)).toList();
        var states = new LinkedHashMap<BookieId, EntryState>();
        for (int index = 0; index < bookies.size(); index++) {
            states.put(bookies.get(index), await(requests.get(index)).state());
        }
        var entry = new ProbeResult(
                entryId,
                states,
                requests.stream()
                        .flatMap(request -> request.join().copy().stream())
                        .toList());
        unreachableBookies.addAll(entry.listBookies(EntryState.UNREACHABLE));
        return entry;
    }

    private CompletableFuture<Response> sendRead(BookieId bookie, long entryId) {
        if (unreachableBookies.contains(bookie)) {
            return CompletableFuture.completedFuture(NO_RESPONSE);
        }
        var response = new CompletableFuture<Response>();
        client.readEntry(
                bookie,
                metadata.getLedgerId(),
                entryId,
                (code, _, _, buffer, _) ->
                        response.complete(code == Code.OK ? verifyCopy(buffer) : translateFailure(code)),
                null,
                readFlags,
                ledgerKey);
        return registeredBookies.contains(bookie)
                ? response
                : response.completeOnTimeout(NO_RESPONSE, UNREGISTERED_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private static Response verifyCopy(ByteBuf buffer) {
        ByteBuffer copy = ByteBuffer.wrap(ByteBufUtil.getBytes(buffer));
        return StoredEntries.isIntact(copy)
                ? new Response(EntryState.PRESENT, Optional.of(copy))
                : new Response(EntryState.LOST, Optional.empty());
    }

    private static Response translateFailure(int code) {
        EntryState state = switch (code) {
            case Code.NoSuchEntryException, Code.NoSuchLedgerExistsException -> EntryState.ABSENT;
            case Code.UnauthorizedAccessException -> EntryState.UNPROVEN;
            case Code.ReadException -> EntryState.LOST;
            default -> EntryState.UNREACHABLE;
        };
        return new Response(state, Optional.empty());
    }

    /** Returns when {@code bookie} has fsynced the entry. */
    void writeEntry(BookieId bookie, long entryId, ByteBuffer copy) throws Exception {
        int flags = BookieProtocol.FLAG_RECOVERY_ADD | BookieProtocol.FLAG_HIGH_PRIORITY;
        ReferenceCounted request = DigestManager.instantiate(
                        metadata.getLedgerId(),
                        NO_PASSWORD,
                        DigestType.CRC32C,
                        UnpooledByteBufAllocator.DEFAULT,
                        usesProtocolV2)
                .computeDigestAndPackageForSending(
                        entryId,
                        copy.getLong(StoredEntries.LAST_CONFIRMED_OFFSET),
                        copy.getLong(StoredEntries.LEDGER_BYTES_OFFSET),
                        Unpooled.wrappedBuffer(StoredEntries.getPayload(copy)),
                        ledgerKey,
                        flags);
        var result = new CompletableFuture<Integer>();
        try {
            client.addEntry(
                    bookie,
                    metadata.getLedgerId(),
                    ledgerKey,
                    entryId,
                    request,
                    (code, _, _, _, _) -> result.complete(code),
                    null,
                    flags,
                    /* allowFastFail= */ false,
                    EnumSet.noneOf(WriteFlag.class));
            if (await(result) != Code.OK) {
                throw BKException.create(await(result));
            }
        } finally {
            request.release();
        }
    }
}
