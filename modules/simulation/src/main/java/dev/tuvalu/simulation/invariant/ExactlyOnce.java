package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.CommittedStep.RowChange;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.table.TableSettings;
import java.util.HashSet;
import java.util.Set;

/**
 * The event logs hold each batch once, and each step adds exactly the events between its watermarks and the previous
 * step's: to the event count of every row, and to that of the dense network. A row operation among them has exactly its effect.
 */
final class ExactlyOnce implements Invariant {
    private final History history;
    private final Set<Fingerprint> loggedBatches = new HashSet<>();
    private final long maxShardRows;
    private long expectedDenseEventCount;

    ExactlyOnce(History history) {
        this.history = history;
        this.maxShardRows = TableSettings.fromConfig(history.getConfig())
                .getMaxShardRows(history.getSchema().shardCount());
    }

    @Override
    public void checkBatch(CommittedBatch batch) {
        verify(
                loggedBatches.add(batch.fingerprint()),
                "A batch is logged twice: partition=%s, endOffset=%s",
                batch.partition(),
                batch.endOffset());
    }

    @Override
    public void checkStep(CommittedStep step) {
        // Under table.max_rows any other row is evicted before a row of the step is omitted.
        boolean fillsShard = step.changes().stream()
                        .filter(change -> change.after().isPresent() && change.coveredEventCount() > 0)
                        .count()
                >= maxShardRows;
        for (RowChange change : step.changes()) {
            // NoEarlyExpiry verifies that a shard omits a new row only at its row capacity.
            boolean isOmitted = (history.getMaxTableBytes() > 0 || fillsShard || change.assignedValue() != null)
                    && !change.before().isPresent()
                    && !change.after().isPresent();
            verify(
                    change.assignedValue() == null
                            || (change.coveredEventCount() == 0
                                    && (isOmitted || change.after().equals(change.assignedValue()))),
                    "Wrong result of a row operation: shard=%s, version=%s, change=%s",
                    step.shard(),
                    step.version(),
                    change);
            verify(
                    change.coveredEventCount() == 0
                            || isOmitted
                            || change.after().eventCount() == change.before().eventCount() + change.coveredEventCount(),
                    "Wrong event count: shard=%s, version=%s, change=%s",
                    step.shard(),
                    step.version(),
                    change);
        }
        if (step.shard() == history.getSchema().getDenseShard()) {
            step.findDenseModel().ifPresent(model -> {
                expectedDenseEventCount = model.getEventCount();
                verify(
                        history.getEncodedNetwork(step.version()).equals(model.getNetwork()),
                        "The dense network is not the restored one: version=%s",
                        step.version());
            });
            expectedDenseEventCount += step.countCoveredEvents();
            verify(
                    history.getDenseEventCount() == expectedDenseEventCount,
                    "Wrong dense event count: version=%s, eventCount=%s, expected %s",
                    step.version(),
                    history.getDenseEventCount(),
                    expectedDenseEventCount);
        }
    }
}
