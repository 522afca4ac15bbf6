package dev.tuvalu.loadgen.load;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.EventBatch;

/** Converts the workload's four columns to the requests of one {@link BenchSchema}. The default methods add nothing to them. Not thread-safe. */
public interface RequestFactory {
    /** It may replace any of {@code events} but the first, so the audit must count them afterwards. */
    default SendEventsRequest createEventsRequest(String batchId, EventBatch events) {
        return WorkloadRequests.createEventsRequest(batchId, events);
    }

    /** Returns a request for the first objective's score of every candidate. {@code columns} has one user, and the candidates' three IDs. */
    default ScoreRequest createScoreRequest(long[][] columns) {
        return WorkloadRequests.createScoreRequest(columns);
    }

    /** Returns the request that an application sends for a feed. */
    default ScoreRequest createRankingRequest(long[][] columns) {
        return createScoreRequest(columns);
    }
}
