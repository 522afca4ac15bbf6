package dev.tuvalu.ingest.source;

import com.google.common.collect.Maps;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The holds of one leadership, during which no source advances, so that a snapshot's rows and offsets are one cut. A hold is
 * stored among the sources, and so survives a takeover. Its deadline is not stored, and depends on no other node's clock.
 */
public final class SourceHolds {
    public static final int MAX_HOLD_COUNT = 64;

    private final Map<String, Long> deadlinesNanos = new LinkedHashMap<>();

    public SourceHolds(SourceList storedSources, long nowNanos) {
        renewHolds(storedSources.getSourcesList(), nowNanos);
    }

    public void applyUpdate(UpdateSourcesRequest update, long nowNanos) {
        renewHolds(update.getSourcesList(), nowNanos);
        update.getRemovedNamesList().forEach(deadlinesNanos::remove);
    }

    public boolean exceedsLimit(UpdateSourcesRequest update) {
        long addedCount = update.getSourcesList().stream()
                .map(Source::getName)
                .filter(name -> SourceNames.isHold(name) && !deadlinesNanos.containsKey(name))
                .count();
        return addedCount > 0 && deadlinesNanos.size() + addedCount > MAX_HOLD_COUNT;
    }

    public boolean isHeld() {
        return !deadlinesNanos.isEmpty();
    }

    /** Returns their names, which the caller removes from the stored sources. */
    public List<String> removeExpiredHolds(long nowNanos) {
        Map<String, Long> expired = Maps.filterValues(deadlinesNanos, deadlineNanos -> nowNanos - deadlineNanos >= 0);
        List<String> names = List.copyOf(expired.keySet());
        expired.clear();
        return names;
    }

    private void renewHolds(List<Source> sources, long nowNanos) {
        sources.stream()
                .map(Source::getName)
                .filter(SourceNames::isHold)
                .forEach(name -> deadlinesNanos.put(name, nowNanos + SourceNames.HOLD_TIMEOUT.toNanos()));
    }
}
