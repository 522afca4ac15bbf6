package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.LedgerEntries;
import org.apache.bookkeeper.client.api.LedgerEntry;

/** One blocking read of committed entries, limited by count and bytes. It returns at least one entry. */
final class LedgerReader {
    private static final int MAX_BATCH_ENTRIES = 1024;
    private static final int MAX_CONCURRENT_REQUESTS = 32;

    /** No later round starts after this time, and none is expected to take longer, because a timeout discards that round. */
    private static final Duration MAX_ROUNDS_DURATION = Duration.ofSeconds(1);

    private static final int FIRST_BATCH_ENTRIES = 16;
    private static final int FIRST_BATCH_BYTES = 128 << 10;
    private static final int MAX_BATCH_GROWTH = 8;

    private final LedgerHandle handle;
    private final long firstEntry;
    private final int maxCount;
    private final int maxBytes;
    private final List<ByteString> result = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private long receivedBytes;

    LedgerReader(LedgerHandle handle, long firstEntry, int maxCount, int maxBytes) {
        this.handle = handle;
        this.firstEntry = firstEntry;
        this.maxCount = Math.min(maxCount, MAX_BATCH_ENTRIES);
        this.maxBytes = Math.clamp(maxBytes, 1, LedgerStore.MAX_ENTRY_BYTES);
    }

    /** Reads with one request per round, which only version 2 of the bookie protocol supports. The rounds grow while they are fast. */
    List<ByteString> readBatches() throws Exception {
        while (needsRound()) {
            long growth = Math.clamp(MAX_ROUNDS_DURATION.toNanos() / (getElapsedNanos() + 1), 1, MAX_BATCH_GROWTH);
            long count = Math.min(maxCount - result.size(), Math.max(FIRST_BATCH_ENTRIES, growth * result.size()));
            long sizeBytes = Math.min(maxBytes - receivedBytes, Math.max(FIRST_BATCH_BYTES, growth * receivedBytes));
            collectEntries(handle.batchReadUnconfirmedAsync(firstEntry + result.size(), (int) count, sizeBytes));
        }
        return result;
    }

    /** Reads with one request per entry, in rounds whose size follows from the mean size of the entries so far. */
    List<ByteString> readSingly() throws Exception {
        while (needsRound()) {
            long fittingCount = (maxBytes - receivedBytes) * result.size() / (receivedBytes + 1);
            int count = Math.clamp(fittingCount, 1, Math.min(MAX_CONCURRENT_REQUESTS, maxCount - result.size()));
            long nextEntry = firstEntry + result.size();
            collectEntries(handle.readUnconfirmedAsync(nextEntry, nextEntry + count - 1));
        }
        return result;
    }

    /** An entry that exceeds the remaining bytes would be transferred and discarded. */
    private boolean needsRound() {
        return result.isEmpty()
                || (result.size() < maxCount
                        && receivedBytes + result.getLast().size() <= maxBytes
                        && getElapsedNanos() < MAX_ROUNDS_DURATION.toNanos());
    }

    private long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    private void collectEntries(CompletableFuture<LedgerEntries> round) throws Exception {
        try (LedgerEntries entries = await(round)) {
            for (LedgerEntry entry : entries) {
                receivedBytes += entry.getEntryBuffer().readableBytes();
                if (result.isEmpty() || receivedBytes <= maxBytes) {
                    result.add(ByteString.copyFrom(entry.getEntryNioBuffer()));
                }
            }
        } catch (BKException.BKTimeoutException e) {
            // The entries before a large one are returned, and the elapsed time prevents a further round.
            if (result.isEmpty()) {
                throw e;
            }
        }
    }
}
