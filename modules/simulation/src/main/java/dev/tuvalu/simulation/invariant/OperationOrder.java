package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.History;
import java.util.HashMap;
import java.util.Map;

/**
 * On every shard, a row operation follows everything that was acknowledged before its first attempt, and a deletion precedes
 * everything that is logged after its acknowledgement.
 */
final class OperationOrder implements Invariant {
    private final History history;
    private final Map<Fingerprint, Token> predecessorsByBatch = new HashMap<>();
    private Token acknowledgedDeletions = Token.EMPTY;

    OperationOrder(History history) {
        this.history = history;
    }

    @Override
    public void checkOperationAttempt(Fingerprint fingerprint) {
        predecessorsByBatch.putIfAbsent(fingerprint, history.getEvents().getAcknowledgedBefore(Long.MAX_VALUE));
    }

    @Override
    public void checkOperationAcknowledgement(Fingerprint fingerprint, Token token, boolean isDeletion) {
        if (isDeletion) {
            CommittedBatch batch = history.getEvents().findBatch(fingerprint).orElseThrow();
            acknowledgedDeletions = acknowledgedDeletions.merge(Token.of(batch.partition(), batch.endOffset()));
        }
    }

    @Override
    public void checkBatch(CommittedBatch batch) {
        predecessorsByBatch.merge(batch.fingerprint(), acknowledgedDeletions, Token::merge);
    }

    @Override
    public void checkUnloggedOperation(int shard, CommittedBatch batch) {
        predecessorsByBatch.put(batch.fingerprint(), Token.EMPTY);
    }

    @Override
    public void checkStep(CommittedStep step) {
        for (CommittedBatch batch : step.batches()) {
            Token predecessors = requireNonNull(predecessorsByBatch.get(batch.fingerprint()));
            verify(
                    history.getShard(step.shard()).isTokenCovered(predecessors, step.version()),
                    "A batch took effect before its predecessors=%s: shard=%s, version=%s, partition=%s, endOffset=%s",
                    predecessors,
                    step.shard(),
                    step.version(),
                    batch.partition(),
                    batch.endOffset());
        }
    }
}
