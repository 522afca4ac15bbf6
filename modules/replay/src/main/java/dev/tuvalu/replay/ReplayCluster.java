package dev.tuvalu.replay;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.core.data.DeletionSet;

/** The calls of a replay. Each blocks, retries transient errors, and throws any other {@code TuvaluException}. Thread-safe. */
public interface ReplayCluster {
    /** What the response to a batch proves. */
    enum Delivery {
        SAVED,
        /** Another sender had moved the source past the batch's start. */
        DUPLICATE,
        /** Either another sender or an earlier attempt of this call had. */
        RESENT,
        /** The batch was not saved, because its observed token precedes a deletion, a restore or a takeover. */
        FENCED
    }

    /** {@code sourceOffset} is the start of the source's next batch. */
    record Acknowledgement(Delivery delivery, long sourceOffset) {}

    /** {@code deletions} has every deletion that the barrier {@code token} covers. */
    record ObservedDeletions(DeletionSet deletions, String token) {}

    SourceList listSources();

    ObservedDeletions readDeletions();

    Acknowledgement sendBatch(SendEventsRequest batch);
}
