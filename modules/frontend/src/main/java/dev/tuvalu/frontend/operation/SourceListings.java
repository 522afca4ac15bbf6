package dev.tuvalu.frontend.operation;

import dev.tuvalu.api.v1.SourceList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects one list of sources at a time, because its size is unknown until it has arrived. The waiting calls with an equal {@code
 * at_token} share a listing. None joins the running one, which may precede an update that its caller has seen. Thread-safe.
 */
final class SourceListings {
    private final Function<String, CompletableFuture<SourceList>> listSources;
    private final SequencedMap<String, CompletableFuture<SourceList>> waitingByToken = new LinkedHashMap<>();
    private boolean isRunning;

    SourceListings(Function<String, CompletableFuture<SourceList>> listSources) {
        this.listSources = listSources;
    }

    CompletableFuture<SourceList> requestList(String atToken) {
        CompletableFuture<SourceList> result;
        boolean wasRunning;
        synchronized (this) {
            result = waitingByToken.computeIfAbsent(atToken, _ -> new CompletableFuture<>());
            wasRunning = isRunning;
            isRunning = true;
        }
        if (!wasRunning) {
            runListings();
        }
        return result;
    }

    /** Loops over the listings that end at once, as those of invalid tokens do, so that a long queue cannot overflow the stack. */
    private void runListings() {
        for (var next = takeListing(); next != null; next = takeListing()) {
            CompletableFuture<SourceList> result = next.getValue();
            CompletableFuture<Boolean> completion = CompletableFuture.completedFuture(next.getKey())
                    .thenCompose(listSources)
                    .handle((list, error) ->
                            error == null ? result.complete(list) : result.completeExceptionally(error));
            if (!completion.isDone()) {
                var _ = completion.thenRun(this::runListings);
                return;
            }
        }
    }

    private synchronized Map.@Nullable Entry<String, CompletableFuture<SourceList>> takeListing() {
        isRunning = !waitingByToken.isEmpty();
        return waitingByToken.pollFirstEntry();
    }
}
