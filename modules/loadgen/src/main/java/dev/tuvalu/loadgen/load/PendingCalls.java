package dev.tuvalu.loadgen.load;

import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Counts the calls whose outcome is not yet recorded, so that a slow response is never left out of the report. */
final class PendingCalls {
    private final AtomicLong count = new AtomicLong();

    /** Runs {@code recorder} with the call's result or its error. */
    <T> void trackCall(CompletableFuture<T> call, BiConsumer<T, @Nullable Throwable> recorder) {
        count.incrementAndGet();
        var _ = call.whenComplete(recorder).whenComplete((_, _) -> count.decrementAndGet());
    }

    long getCount() {
        return count.get();
    }

    /** Every call has a timeout, of which a batch's is the longest. */
    void waitForOutcomes() {
        Calls.retryUntilSuccess(BatchSender.TIMEOUT.multipliedBy(2), () -> {
            Calls.checkAvailable(count.get() == 0, "%d calls have no outcome", count.get());
            return true;
        });
    }
}
