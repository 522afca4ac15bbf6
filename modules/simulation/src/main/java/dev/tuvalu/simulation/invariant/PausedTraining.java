package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.ShardHistory;
import java.util.HashMap;
import java.util.Map;

/** A rollback changes a shard's rows only while the watermarks are those at which it began. */
final class PausedTraining implements Invariant {
    private record Rollback(long restoreId, int shard) {}

    private final History history;
    private final Map<Rollback, Long> beginVersions = new HashMap<>();

    PausedTraining(History history) {
        this.history = history;
    }

    @Override
    public void checkStep(CommittedStep step) {
        for (CommittedBatch batch : step.batches()) {
            RowOperation operation = batch.operation();
            var rollback = new Rollback(operation.getRestoreId(), step.shard());
            if (operation.hasRollback()) {
                beginVersions.putIfAbsent(rollback, step.version());
            }
            Long beginVersion = beginVersions.get(rollback);
            ShardHistory shard = history.getShard(step.shard());
            verify(
                    beginVersion == null
                            || operation.getRestoreSequence() == 0
                            || shard.getWatermarks(beginVersion).equals(shard.getWatermarks(step.version())),
                    "shard=%s has trained between the versions %s and %s of a rollback",
                    step.shard(),
                    beginVersion,
                    step.version());
        }
    }
}
