package dev.tuvalu.log;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.log.proto.CheckpointLedger;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One open ledger of a checkpoint. The caller starts each operation after the previous one has completed. */
final class FragmentLedger {
    /** Several ledgers spread a checkpoint over the storage nodes. */
    private static final long MAX_BYTES = 128 << 20;

    /** Storage recovery fences a degraded ledger that stays open, but repairs a closed one. */
    private static final Duration DEGRADED_MAX_AGE = Duration.ofSeconds(5);

    private final LedgerWriter writer;
    private final LoopFutures futures;
    private final long createdAtNanos;
    private long entryCount;
    private long byteCount;

    FragmentLedger(LedgerWriter writer, LoopFutures futures) {
        this.writer = writer;
        this.futures = futures;
        this.createdAtNanos = futures.loop().getNanos();
    }

    boolean isComplete() {
        long ageNanos = futures.loop().getNanos() - createdAtNanos;
        return byteCount >= MAX_BYTES || (writer.isDegraded() && ageNanos >= DEGRADED_MAX_AGE.toNanos());
    }

    CompletableFuture<Long> appendFragment(ByteString fragment) {
        entryCount++;
        byteCount += fragment.size();
        return writer.append(fragment);
    }

    /** Closes the ledger and verifies its stored length, which a concurrent recovery could have shortened. */
    CompletableFuture<CheckpointLedger.Builder> closeLedger(LedgerStore ledgers, String path) {
        long ledgerId = writer.getLedgerId();
        return futures.mapValue(futures.chainStage(writer.close(), _ -> ledgers.recover(ledgerId)), storedCount -> {
            if (storedCount != entryCount) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "A ledger of %s is incomplete: ledgerId=%d, entryCount=%d, expected %d"
                                .formatted(path, ledgerId, storedCount, entryCount));
            }
            return CheckpointLedger.newBuilder().setLedgerId(ledgerId).setEntryCount(entryCount);
        });
    }
}
