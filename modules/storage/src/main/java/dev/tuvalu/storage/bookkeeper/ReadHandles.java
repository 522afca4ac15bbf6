package dev.tuvalu.storage.bookkeeper;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalListener;
import dev.tuvalu.storage.common.BlockingCalls;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.LedgerHandle;

/**
 * The handles through which ledgers are read. Opening one needs ZooKeeper, so during its outage a ledger is read through the
 * last handle that this process had. An outdated ensemble can only fail a read, because all copies of an entry are equal.
 * Thread-safe.
 */
final class ReadHandles {
    /** A client notices a lost quorum only after seconds, and a read must not wait for that. */
    private static final Duration OPEN_TIMEOUT = Duration.ofMillis(500);

    private static final int MAX_LAST_HANDLES = 2048;

    /** Each handle follows its ledger's metadata, so it finds the copies that move. */
    private final Cache<Long, LedgerHandle> currentHandles = CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofSeconds(30))
            .removalListener((RemovalListener<Long, LedgerHandle>) removal -> releaseHandle(removal.getValue()))
            .build();

    /** Includes the handles of writers, so none is closed here. */
    private final Cache<Long, LedgerHandle> lastHandles =
            CacheBuilder.newBuilder().maximumSize(MAX_LAST_HANDLES).build();

    private final BooleanSupplier isConnected;

    ReadHandles(BooleanSupplier isConnected) {
        this.isConnected = isConnected;
    }

    /** Closing a read handle only removes its metadata listener; reads through it still work. */
    static void releaseHandle(LedgerHandle handle) {
        var _ = handle.closeAsync();
    }

    /** Keeps {@code handle}, which its caller still owns, for an outage of ZooKeeper. */
    void recordHandle(LedgerHandle handle) {
        lastHandles.put(handle.getId(), handle);
    }

    /** Blocks while {@code opener} opens the ledger. */
    LedgerHandle getHandle(long ledgerId, Callable<LedgerHandle> opener) throws Exception {
        LedgerHandle current = currentHandles.getIfPresent(ledgerId);
        if (current != null) {
            return current;
        }
        LedgerHandle last = lastHandles.getIfPresent(ledgerId);
        if (last == null) {
            return openHandle(opener);
        }
        if (!isConnected.getAsBoolean()) {
            return last;
        }
        CompletableFuture<LedgerHandle> opened =
                BlockingCalls.startCall("open ledger " + ledgerId, () -> openHandle(opener));
        try {
            return opened.get(OPEN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            return last;
        } catch (ExecutionException _) {
            // A deleted ledger must fail the read with its own exception.
            return isConnected.getAsBoolean() ? openHandle(opener) : last;
        }
    }

    /** Has the next read open the ledger again. */
    void invalidateHandle(long ledgerId) {
        currentHandles.invalidate(ledgerId);
    }

    void removeLedger(long ledgerId) {
        currentHandles.invalidate(ledgerId);
        lastHandles.invalidate(ledgerId);
    }

    private LedgerHandle openHandle(Callable<LedgerHandle> opener) throws Exception {
        LedgerHandle handle = opener.call();
        currentHandles.put(handle.getId(), handle);
        recordHandle(handle);
        return handle;
    }
}
