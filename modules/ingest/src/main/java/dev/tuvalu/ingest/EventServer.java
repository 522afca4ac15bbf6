package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.FetchEventsRequest;
import dev.tuvalu.log.EntryWindow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves a partition's committed entries to workers: recent ones from memory, older ones from the ledgers. */
final class EventServer {
    private static final long WINDOW_BYTES = 16 << 20;
    private static final int WINDOW_ENTRIES = 8192;
    private static final int MAX_CONCURRENT_FETCHES = 32;
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final int MAX_WAIT_MILLIS = 10_000;

    private final PartitionContext context;
    private final EntryWindow<ByteString> window;
    private int fetchCount;

    /** The log's committed end at the latest takeover, which the window reaches only at the end of the recovery. */
    private long takeoverEndOffset;

    EventServer(PartitionContext context) {
        this.context = context;
        this.window = new EntryWindow<>(context.loop(), WINDOW_BYTES, WINDOW_ENTRIES, ByteString::size);
    }

    /** Returns the window, every offset below whose end must be committed. */
    EntryWindow<ByteString> getWindow() {
        return window;
    }

    /**
     * Serves the previous leader's last entries from now on, so that their training does not wait for the fingerprints.
     * Must be called before the recovery adds an entry to the window.
     */
    void recordTakeover(long endOffset) {
        takeoverEndOffset = endOffset;
        // Ends the waiting polls, which the workers then repeat.
        window.reset(window.getEndOffset());
    }

    CompletableFuture<List<ByteString>> fetchEntries(FetchEventsRequest request) {
        if (fetchCount == MAX_CONCURRENT_FETCHES) {
            return CompletableFuture.failedFuture(new TuvaluException(
                    ErrorCode.OVERLOADED,
                    "Too many concurrent fetches: partition=%d, limit=%d"
                            .formatted(context.partition(), MAX_CONCURRENT_FETCHES)));
        }
        long fromOffset = request.getFromOffset();
        int maxBytes = Math.clamp(Integer.toUnsignedLong(request.getMaxBytes()), 1, MAX_RESPONSE_BYTES);
        int maxWaitMillis = Math.clamp(Integer.toUnsignedLong(request.getMaxWaitMillis()), 0, MAX_WAIT_MILLIS);
        boolean awaitsReplay = window.getEndOffset() <= fromOffset && fromOffset < takeoverEndOffset;
        CompletableFuture<List<ByteString>> entries = fromOffset < window.getStartOffset() || awaitsReplay
                ? context.eventLog()
                        .readEntries(fromOffset, Math.max(window.getEndOffset(), takeoverEndOffset), maxBytes)
                : window.awaitEntries(fromOffset, maxBytes, Duration.ofMillis(maxWaitMillis));
        fetchCount++;
        context.loop().onComplete(entries, _ -> fetchCount--, _ -> fetchCount--);
        return entries;
    }
}
