package dev.tuvalu.storage.bookkeeper;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.storage.common.BlockingCalls;
import dev.tuvalu.storage.disk.StoredEntries;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.client.ClientContext;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.EventLoopUtil;

/**
 * Reads one entry whose ordinary read has timed out. BookKeeper's client has one timeout for all requests, which must be
 * short for a failover, so each such read has a client of its own. Its connections carry no abandoned responses, and a
 * small request on them tells a slow link from a bookie that does not respond. Thread-safe.
 */
final class SlowEntryReader {
    /** The largest entry takes about 8 minutes at 1 Mbit/s. */
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    /** A further bookie is asked after this long, because one can stop in the middle of its response. */
    private static final Duration HEDGE_DELAY = Duration.ofMinutes(1);

    /** Bounds the threads, the direct memory, and the transfers that share a link. */
    private static final int MAX_CONCURRENT_READS = 3;

    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_READS, /* fair= */ true);

    CompletableFuture<ByteString> readEntry(BookKeeperConnection bookKeeper, LedgerMetadata metadata, long entryId) {
        String description = "read entry %d of ledger %d".formatted(entryId, metadata.getLedgerId());
        return BlockingCalls.startCall(description, TIMEOUT, () -> {
            permits.acquire();
            try {
                return readWithNewClient(bookKeeper, metadata, entryId)
                        .orElseThrow(() -> new TuvaluException(
                                ErrorCode.UNAVAILABLE,
                                "Cannot %s: the request to its storage nodes %s has timed out. Check those nodes and the links to them"
                                        .formatted(description, metadata.getEnsembleAt(entryId))));
            } finally {
                permits.release();
            }
        });
    }

    private static Optional<ByteString> readWithNewClient(
            BookKeeperConnection bookKeeper, LedgerMetadata metadata, long entryId) throws Exception {
        var configuration = new ClientConfiguration(bookKeeper.configuration());
        Duration probeTimeout = Duration.ofSeconds(configuration.getReadEntryTimeout());
        configuration.setReadEntryTimeout((int) TIMEOUT.toSeconds());
        ClientContext context = bookKeeper.client().getClientCtx();
        EventLoopGroup eventLoops = EventLoopUtil.getClientEventLoopGroup(
                configuration, new DefaultThreadFactory("slow-entry-reader", /* daemon= */ true));
        try {
            BookieClient client = new BookieClientImpl(
                    configuration,
                    eventLoops,
                    context.getByteBufAllocator(),
                    context.getMainWorkerPool(),
                    context.getScheduler(),
                    NullStatsLogger.INSTANCE,
                    bookKeeper.client().getBookieAddressResolver());
            try {
                return readFromRespondingBookies(client, metadata, entryId, probeTimeout, HEDGE_DELAY);
            } finally {
                client.close();
            }
        } finally {
            var _ = eventLoops.shutdownGracefully();
        }
    }

    static Optional<ByteString> readFromRespondingBookies(
            BookieClient client, LedgerMetadata metadata, long entryId, Duration probeTimeout, Duration hedgeDelay)
            throws InterruptedException {
        // The bookies that have a pending probe or read, or are in the queue between the two.
        Set<BookieId> active = ConcurrentHashMap.newKeySet();
        BlockingQueue<BookieId> responding = new LinkedBlockingQueue<>();
        BlockingQueue<Optional<ByteString>> results = new LinkedBlockingQueue<>();
        List<BookieId> ensemble = metadata.getEnsembleAt(entryId);
        sendProbes(client, ensemble, active, responding);
        int pendingCount = 0;
        while (true) {
            BookieId bookie = responding.poll(probeTimeout.toNanos(), TimeUnit.NANOSECONDS);
            if (bookie != null) {
                sendRead(client, bookie, metadata.getLedgerId(), entryId, result -> {
                    active.remove(bookie);
                    results.add(result);
                });
                pendingCount++;
            } else if (pendingCount == 0) {
                return Optional.empty();
            }
            Optional<ByteString> result = results.poll(hedgeDelay.toNanos(), TimeUnit.NANOSECONDS);
            if (result == null) {
                sendProbes(client, ensemble, active, responding);
            } else if (result.isPresent()) {
                return result;
            } else {
                pendingCount--;
            }
        }
    }

    /** Probes the bookies of {@code ensemble} that are not {@code active}, and adds those that respond to {@code responding}. */
    private static void sendProbes(
            BookieClient client, List<BookieId> ensemble, Set<BookieId> active, BlockingQueue<BookieId> responding) {
        for (BookieId bookie : ensemble) {
            if (active.add(bookie)) {
                client.readEntry(
                        bookie,
                        BookieHealthMonitor.ABSENT_LEDGER_ID,
                        0,
                        (code, _, _, _, _) -> {
                            if (BookieHealthMonitor.isProbeResponse(code)) {
                                responding.add(bookie);
                            } else {
                                active.remove(bookie);
                            }
                        },
                        null,
                        BookieProtocol.FLAG_HIGH_PRIORITY);
            }
        }
    }

    /** The priority keeps the request from queueing behind the abandoned reads of the same ledger. */
    private static void sendRead(
            BookieClient client,
            BookieId bookie,
            long ledgerId,
            long entryId,
            Consumer<Optional<ByteString>> onResult) {
        client.readEntry(
                bookie,
                ledgerId,
                entryId,
                (code, _, _, buffer, _) -> onResult.accept(
                        code == Code.OK
                                ? Optional.of(ByteBuffer.wrap(ByteBufUtil.getBytes(buffer)))
                                        .filter(copy -> StoredEntries.isIntact(copy)
                                                && copy.getLong(0) == ledgerId
                                                && copy.getLong(StoredEntries.ENTRY_ID_OFFSET) == entryId)
                                        .map(copy -> ByteString.copyFrom(StoredEntries.getPayload(copy)))
                                : Optional.empty()),
                null,
                BookieProtocol.FLAG_HIGH_PRIORITY);
    }
}
