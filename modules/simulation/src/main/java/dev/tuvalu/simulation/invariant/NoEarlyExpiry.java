package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.CommittedStep.RowChange;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.table.TableSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A step removes a row only when more than its TTL has passed since its last event was logged, unless {@code
 * table.max_rows} is set, or the shard remains at a row count that {@code table.max_memory} can limit.
 */
final class NoEarlyExpiry implements Invariant {
    private final History history;
    private final boolean hasRowCapacity;
    private final long minEvictingRowCount;
    private final Multiset<Integer> rowCountsByShard = HashMultiset.create();
    private final Map<RowKey, List<Long>> loggedNanosByKey = new HashMap<>();
    private final Multiset<RowKey> trainedEventCounts = HashMultiset.create();

    NoEarlyExpiry(History history) {
        this.history = history;
        var settings = TableSettings.fromConfig(history.getConfig());
        this.hasRowCapacity = settings.maxRows() > 0;
        this.minEvictingRowCount = settings.maxMemoryBytes() == 0
                ? Long.MAX_VALUE
                : settings.createLayout(history.getSchema(), false).computeRowCapacity(0);
    }

    @Override
    public void checkBatch(CommittedBatch batch) {
        for (int feature = 0; feature < history.getSchema().getFeatureCount(); feature++) {
            for (int event = 0; event < batch.events().getSize(); event++) {
                var key = new RowKey(feature, batch.events().getColumn(feature)[event]);
                loggedNanosByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(history.getNanos());
            }
        }
    }

    @Override
    public void checkStep(CommittedStep step) {
        step.changes().stream()
                .filter(change -> change.after().isPresent())
                .forEach(_ -> rowCountsByShard.add(step.shard()));
        step.changes().stream()
                .filter(change -> change.before().isPresent())
                .forEach(_ -> rowCountsByShard.remove(step.shard()));
        boolean mayEvict = hasRowCapacity || rowCountsByShard.count(step.shard()) >= minEvictingRowCount;
        for (RowChange change : step.changes()) {
            RowKey key = change.key();
            trainedEventCounts.add(key, change.coveredEventCount());
            if (!change.after().isPresent() && !mayEvict) {
                // When n events have been trained, in any order, the latest of them was not logged before the nth.
                long loggedNanos = requireNonNull(loggedNanosByKey.get(key)).get(trainedEventCounts.count(key) - 1);
                Duration idleTime = Duration.ofNanos(history.getNanos() - loggedNanos);
                Duration ttl = history.getSchema().features().get(key.feature()).ttl();
                verify(idleTime.compareTo(ttl) > 0, "%s expired after idleTime=%s; ttl=%s", key, idleTime, ttl);
            }
        }
    }
}
