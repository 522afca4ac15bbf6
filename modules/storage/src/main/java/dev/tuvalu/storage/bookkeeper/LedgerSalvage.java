package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.ProbeResult;
import dev.tuvalu.storage.disk.StoredEntries;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads whatever the running storage nodes have of ledgers that may be damaged. A failure that may pass, such as a
 * registered node that does not respond, is an exception and never a lost entry. Methods block; not thread-safe.
 */
public final class LedgerSalvage {
    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerSalvage.class);
    private static final int READ_BYTES = 4 << 20;

    /** With {@code isCertain} false, acknowledged entries may follow {@code entryCount}, and some below may be lost. */
    public record LedgerEnd(long entryCount, boolean isCertain) {}

    public interface EntryConsumer {
        /** {@code entry} is empty when no running storage node has an intact copy. */
        void acceptEntry(long entryId, Optional<ByteString> entry) throws Exception;
    }

    private final BookKeeperConnection bookKeeper;
    private final LedgerStore ledgers;
    private final SortedSet<String> absentBookieIds = new TreeSet<>();
    private boolean hasAbsentEnsemble;

    public LedgerSalvage(BookKeeperConnection bookKeeper, LedgerStore ledgers) {
        this.bookKeeper = bookKeeper;
        this.ledgers = ledgers;
    }

    /** Returns the bookies that are not running and may have something that a call has found missing. */
    public List<String> listAbsentBookieIds() {
        return List.copyOf(absentBookieIds);
    }

    /** Returns whether a call has found none of an entry's bookies running. */
    public boolean hasAbsentEnsemble() {
        return hasAbsentEnsemble;
    }

    /** Fences the ledger. It is closed only if its end is certain, so the return of a storage node can still help. */
    public LedgerEnd findEnd(long ledgerId) throws Exception {
        // The second attempt keeps a failure that passes from making the end uncertain.
        for (int attempt = 0; attempt < 2; attempt++) {
            try {
                return new LedgerEnd(await(ledgers.recover(ledgerId)), true);
            } catch (TuvaluException e) {
                LOGGER.debug("Ledger {} is not recovered", ledgerId, e);
            }
        }
        Optional<LedgerMetadata> metadata = bookKeeper.readMetadata(ledgerId);
        if (metadata.isEmpty()) {
            return new LedgerEnd(0, false);
        }
        // Writers rely on IN_RECOVERY preceding the fence.
        if (metadata.get().getState() != LedgerMetadata.State.IN_RECOVERY) {
            return new LedgerEnd(await(ledgers.recover(ledgerId)), true);
        }
        var probe = new LedgerProbe(bookKeeper, metadata.get());
        long entryCount = metadata.get().getAllEnsembles().lastKey();
        ProbeResult lastEntries = probe.readLastEntries();
        for (ByteBuffer entry : lastEntries.copies()) {
            entryCount = Math.max(entryCount, entry.getLong(StoredEntries.ENTRY_ID_OFFSET) + 1);
        }
        // A node whose last entry is corrupt has reported none.
        while (!probe.readEntry(entryCount).copies().isEmpty()) {
            entryCount++;
        }
        recordAbsentBookies(probe, lastEntries);
        return new LedgerEnd(entryCount, false);
    }

    /** Passes each entry of {@code [firstEntry, endEntry)} to {@code consumer}, in order. */
    public void readEntries(long ledgerId, long firstEntry, long endEntry, EntryConsumer consumer) throws Exception {
        long entryId = firstEntry;
        while (entryId < endEntry) {
            List<ByteString> entries;
            try {
                int maxCount = Math.clamp(endEntry - entryId, 1, Integer.MAX_VALUE);
                entries = await(ledgers.read(ledgerId, entryId, maxCount, READ_BYTES));
            } catch (TuvaluException _) {
                probeEntries(ledgerId, entryId, endEntry, consumer);
                return;
            }
            for (ByteString entry : entries) {
                consumer.acceptEntry(entryId++, Optional.of(entry));
            }
        }
    }

    private void probeEntries(long ledgerId, long firstEntry, long endEntry, EntryConsumer consumer) throws Exception {
        Optional<LedgerMetadata> metadata = bookKeeper.readMetadata(ledgerId);
        Optional<LedgerProbe> probe =
                metadata.isEmpty() ? Optional.empty() : Optional.of(new LedgerProbe(bookKeeper, metadata.get()));
        for (long entryId = firstEntry; entryId < endEntry; entryId++) {
            Optional<ByteBuffer> copy = Optional.empty();
            if (probe.isPresent()) {
                ProbeResult result = probe.get().readEntry(entryId);
                copy = result.copies().stream().findFirst();
                if (copy.isEmpty()) {
                    recordAbsentBookies(probe.get(), result);
                }
            }
            consumer.acceptEntry(entryId, copy.map(StoredEntries::getPayload).map(ByteString::copyFrom));
        }
    }

    private void recordAbsentBookies(LedgerProbe probe, ProbeResult result) {
        Set<BookieId> registered = Sets.union(
                bookKeeper.placement().getWritableBookies(),
                bookKeeper.placement().getReadOnlyBookies());
        for (BookieId bookie : probe.getUnreachableBookies()) {
            if (registered.contains(bookie)) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "Storage node %s is registered but does not respond; repair or stop it, and run the command again"
                                .formatted(bookie));
            }
            absentBookieIds.add(bookie.getId());
        }
        hasAbsentEnsemble |=
                probe.getUnreachableBookies().containsAll(result.states().keySet());
    }
}
