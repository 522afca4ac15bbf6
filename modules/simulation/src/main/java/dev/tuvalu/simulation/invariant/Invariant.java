package dev.tuvalu.simulation.invariant;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.History;
import java.util.List;

/**
 * A guarantee. Each method receives one kind of observation after the history has recorded it, and throws on a
 * violation.
 */
public interface Invariant {
    /** Creates one instance of every invariant. */
    static List<Invariant> createInvariants(History history) {
        return List.of(
                new DurableAcknowledgement(history),
                new ExactlyOnce(history),
                new ContiguousSources(history),
                new OperationOrder(history),
                new SwipeOrder(history),
                new SnapshotReflectsToken(history),
                new AlignedCut(history),
                new DurableDeletionRecord(history),
                new NoEarlyExpiry(history),
                new MonotonicShardVersion(history),
                new EqualVersionsEqualRows(history),
                new TokenReflected(history),
                new NoSilentStaleness(history));
    }

    default void checkBatch(CommittedBatch batch) {}

    default void checkStep(CommittedStep step) {}

    /** Receives every attempt to send a batch without a source, before a node does. */
    default void checkBatchAttempt(SendEventsRequest request) {}

    default void checkAcknowledgement(SendEventsRequest request, Token token) {}

    /** Receives every attempt to send a row operation, before a node does. */
    default void checkOperationAttempt(Fingerprint fingerprint) {}

    default void checkOperationAcknowledgement(Fingerprint fingerprint, Token token, boolean isDeletion) {}

    default void checkSnapshotPart(SnapshotPartRequest request, SnapshotPart part) {}

    /** Receives the first attempt to send an operation directly to the owner of {@code shard}. */
    default void checkUnloggedOperation(int shard, CommittedBatch batch) {}

    default void checkCut(Token minToken, Cut cut) {}

    default void checkSourcesAt(Token token, SourceList sources) {}

    default void checkFingerprints(ReadFingerprintsRequest request, FingerprintPage page) {}

    default void checkSourceOffset(long requestNanos, String name, long offset) {}

    default void checkBarrier(long requestNanos, Token barrier) {}

    default void checkRead(ObservedRead read) {}

    default void checkRows(ObservedRead read, RowsRequest request, RowsResponse response) {}

    default void checkScores(ObservedRead read, ScoreRequest request, ScoreResponse response) {}
}
