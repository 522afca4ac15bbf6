package dev.tuvalu.loadgen.audit;

import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.workload.Population;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What one generator has sent, and the violations that it has observed. Thread-safe. */
public final class AuditLedger {
    private static final int MAX_FAILURE_COUNT = 20;

    private final AuditSample sample;
    private final long[] expectedGrowth;
    private final List<String> failures = new ArrayList<>();

    public AuditLedger(AuditSample sample) {
        this.sample = sample;
        this.expectedGrowth = new long[sample.getCounterCount()];
    }

    /** Counts a batch that is about to be sent. The caller must record a failure unless it is acknowledged. */
    public synchronized void countBatch(EventBatch events) {
        sample.countEvents(events, expectedGrowth);
    }

    /** Counts the clips in the histories of a batch, if it has any, after {@link #countBatch}. */
    public void countHistories(SendEventsRequest batch) {
        for (Column column : batch.getColumnsList()) {
            if (column.getFeature().equals("history")) {
                long[] growth = new long[expectedGrowth.length];
                sample.countHistories(batch.getColumns(Population.CLIP), column, growth);
                synchronized (this) {
                    Arrays.setAll(expectedGrowth, counter -> expectedGrowth[counter] + growth[counter]);
                }
            }
        }
    }

    /** Fails the audit. Only the first few descriptions are kept. */
    public synchronized void recordFailure(String description) {
        if (failures.size() < MAX_FAILURE_COUNT) {
            failures.add(description);
        }
    }

    public synchronized List<Long> getExpectedGrowth() {
        return Arrays.stream(expectedGrowth).boxed().toList();
    }

    public synchronized List<String> getFailures() {
        return List.copyOf(failures);
    }
}
