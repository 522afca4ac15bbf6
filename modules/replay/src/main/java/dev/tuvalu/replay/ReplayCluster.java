package dev.tuvalu.replay;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceList;

/** The calls of a replay. Each blocks, retries transient errors, and throws any other {@code TuvaluException}. Thread-safe. */
public interface ReplayCluster {
    /** What the response to a batch proves. */
    enum Delivery {
        SAVED,
        /** Another sender had moved the source past the batch's start. */
        DUPLICATE,
        /** Either another sender or an earlier attempt of this call had. */
        RESENT
    }

    /** {@code sourceOffset} is the start of the source's next batch. */
    record Acknowledgement(Delivery delivery, long sourceOffset) {}

    SourceList listSources();

    Acknowledgement sendBatch(SendEventsRequest batch);
}
