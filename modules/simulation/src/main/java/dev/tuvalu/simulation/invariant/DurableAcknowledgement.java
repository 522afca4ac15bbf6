package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.History;
import java.util.Optional;

/** An acknowledged batch is committed in its event log, and its token and every later barrier cover it. */
record DurableAcknowledgement(History history) implements Invariant {
    @Override
    public void checkAcknowledgement(SendEventsRequest request, Token token) {
        Optional<CommittedBatch> batch = history.getEvents().findBatch(Fingerprint.compute(request));
        verify(batch.isPresent(), "No log holds an acknowledged batch: batchId=%s", request.getBatchId());
        Token expected = Token.of(batch.get().partition(), batch.get().endOffset())
                .merge(Token.parse(request.getPreviousToken(), "previous_token"));
        verifyCoverage(token, expected);
    }

    @Override
    public void checkOperationAcknowledgement(Fingerprint fingerprint, Token token, boolean isDeletion) {
        Optional<CommittedBatch> batch = history.getEvents().findBatch(fingerprint);
        verify(batch.isPresent(), "No log holds an acknowledged operation: fingerprint=%s", fingerprint);
        verifyCoverage(token, Token.of(batch.get().partition(), batch.get().endOffset()));
    }

    @Override
    public void checkBarrier(long requestNanos, Token barrier) {
        verifyCoverage(barrier, history.getEvents().getAcknowledgedBefore(requestNanos));
    }

    private static void verifyCoverage(Token token, Token expected) {
        verify(token.merge(expected).equals(token), "token=%s does not cover expected=%s", token, expected);
    }
}
