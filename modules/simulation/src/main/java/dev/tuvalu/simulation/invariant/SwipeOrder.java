package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.History;
import java.util.HashMap;
import java.util.Map;

/** From cluster version 2, a batch has a higher time than every batch that was acknowledged before its first attempt. */
final class SwipeOrder implements Invariant {
    private final History history;
    private final Map<Fingerprint, Long> predecessorTimesByBatch = new HashMap<>();
    private long acknowledgedTime;

    SwipeOrder(History history) {
        this.history = history;
    }

    @Override
    public void checkBatchAttempt(SendEventsRequest request) {
        predecessorTimesByBatch.putIfAbsent(Fingerprint.compute(request), acknowledgedTime);
    }

    @Override
    public void checkAcknowledgement(SendEventsRequest request, Token token) {
        CommittedBatch batch =
                history.getEvents().findBatch(Fingerprint.compute(request)).orElseThrow();
        acknowledgedTime = Math.max(acknowledgedTime, batch.stored().getAppendTime());
    }

    @Override
    public void checkBatch(CommittedBatch batch) {
        long predecessorTime = predecessorTimesByBatch.getOrDefault(batch.fingerprint(), 0L);
        verify(
                !SwipeTime.isExact(predecessorTime)
                        || batch.events().getSize() == 0
                        || batch.stored().getAppendTime() > predecessorTime,
                "appendTime=%s is not above predecessorTime=%s: partition=%s, endOffset=%s",
                batch.stored().getAppendTime(),
                predecessorTime,
                batch.partition(),
                batch.endOffset());
    }
}
