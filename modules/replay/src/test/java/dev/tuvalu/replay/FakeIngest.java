package dev.tuvalu.replay;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.replay.FileReplayer.Delivery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Saves each distinct batch once. No fingerprint expires. */
final class FakeIngest {
    final List<Long> savedUsers = new ArrayList<>();
    int batchLimit = Integer.MAX_VALUE;
    private final Set<Fingerprint> savedBatches = new HashSet<>();

    CompletableFuture<Delivery> saveBatch(SendEventsRequest batch) {
        Fingerprint fingerprint = Fingerprint.compute(batch);
        if (savedBatches.contains(fingerprint)) {
            return CompletableFuture.completedFuture(Delivery.DUPLICATE);
        }
        if (batch.getCheckOnly()) {
            return CompletableFuture.completedFuture(Delivery.ABSENT);
        }
        if (savedBatches.size() >= batchLimit) {
            return CompletableFuture.failedFuture(new IOException("unreachable"));
        }
        savedBatches.add(fingerprint);
        for (int event = 0; event < batch.getActions().size(); event++) {
            if (!batch.getSkippedActionsList()
                    .contains(batch.getActionNames(batch.getActions().byteAt(event)))) {
                savedUsers.add(batch.getColumns(0).getIds(event));
            }
        }
        return CompletableFuture.completedFuture(Delivery.SAVED);
    }
}
