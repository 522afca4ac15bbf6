package dev.tuvalu.model.late;

import java.util.Arrays;

/**
 * Finds the late labels that recent swipes do not account for, such as those of a burst or of a clip that is no longer shown. All batches of one
 * worker share an instance. It is a cache: a new one continues from the rows' committed event counts and predictions. Not thread-safe.
 */
public final class LateLabelLimiter {
    private final ObjectiveLimiter[] objectives;

    public LateLabelLimiter(int objectiveCount) {
        objectives = new ObjectiveLimiter[objectiveCount];
        clear();
    }

    /** Forgets all events, such as those of a model that a restore has replaced. */
    public void clear() {
        Arrays.setAll(objectives, _ -> new ObjectiveLimiter());
    }

    public void startBatch(TrainedRows rows) {
        for (ObjectiveLimiter objective : objectives) {
            objective.startBatch(rows);
        }
    }

    public ObjectiveLimiter getObjective(int objective) {
        return objectives[objective];
    }
}
