package dev.tuvalu.simulation.history;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Shorts;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.simulation.history.CommittedStep.RowChange;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reference copy of one sparse shard, with the value of each row at every version. */
final class RowHistory {
    private final Schema schema;
    private final ModelSettings settings;
    private final int shard;
    private final ShardTable table;
    private final DormantHistory dormant;
    private final DemotionHistory demotions = new DemotionHistory();
    private final RowReader reader = new RowReader();
    private final Map<RowKey, NavigableMap<Long, RowValue>> valuesByKey = new HashMap<>();
    private final Set<RowKey> presentKeys = new LinkedHashSet<>();

    RowHistory(Schema schema, ModelSettings settings, int shard, ShardTable table) {
        this.schema = schema;
        this.settings = settings;
        this.shard = shard;
        this.table = table;
        this.dormant = new DormantHistory(table.getLayout());
    }

    RowValue getRow(RowKey key, long version) {
        Map.Entry<Long, RowValue> entry =
                valuesByKey.getOrDefault(key, Collections.emptyNavigableMap()).floorEntry(version);
        return entry == null ? RowValue.ABSENT : entry.getValue();
    }

    long[] getDemotions(long userHash, long version) {
        return demotions.getDemotions(userHash, version);
    }

    Map<RowKey, RowValue> getRows(KeyRange range, long version) {
        return Maps.toMap(
                Sets.filter(
                        valuesByKey.keySet(),
                        key -> key.isIn(range) && getRow(key, version).isPresent()),
                key -> getRow(key, version));
    }

    /** Applies a step whose watermarks newly cover {@code batches}. */
    List<RowChange> applyStep(Step step, List<CommittedBatch> batches) {
        table.applyStep(
                step.getVersion(),
                step.getClockMillis(),
                step.getRows(),
                step.getOptimizer(),
                DormantChanges.getDefaultInstance(),
                step.getSkips());
        demotions.addStep(step);
        dormant.applyChanges(step.getDormant());
        Map<RowKey, Integer> eventCounts = countEvents(batches);
        var changes = new ArrayList<RowChange>();
        Map<RowKey, RowValue> assignedValues = collectAssignedValues(batches);
        assignedValues.keySet().forEach(dormant::clearPromotion);
        Maps.filterValues(assignedValues, value -> !value.isPresent())
                .keySet()
                .forEach(key -> verifyNoSkipRecords(key, step.getVersion()));
        readRows(List.copyOf(Sets.union(eventCounts.keySet(), assignedValues.keySet())))
                .forEach((key, value) ->
                        changes.add(changeRow(key, value, eventCounts.getOrDefault(key, 0), assignedValues.get(key))));
        if (table.getRowCount() + dormant.getRowCount() != presentKeys.size()) {
            Maps.filterValues(readRows(List.copyOf(presentKeys)), value -> !value.isPresent())
                    .forEach((key, value) -> changes.add(changeRow(key, value, 0, null)));
        }
        return changes;
    }

    private void verifyNoSkipRecords(RowKey key, long version) {
        long hash = KeyBatch.hashKey(key.feature(), key.id());
        verify(
                table.getSkipStore().encodeHistory(hash).isEmpty() && getDemotions(hash, version).length == 0,
                "A deleted row has skip records: key=%s, version=%s",
                key,
                version);
    }

    private RowChange changeRow(RowKey key, RowValue value, int coveredEventCount, @Nullable RowValue assignedValue) {
        long version = table.getMaxVersion();
        var change = new RowChange(key, getRow(key, version), value, coveredEventCount, assignedValue);
        valuesByKey.computeIfAbsent(key, _ -> new TreeMap<>()).put(version, value);
        if (value.isPresent()) {
            presentKeys.add(key);
        } else {
            presentKeys.remove(key);
            dormant.clearPromotion(key);
        }
        return change;
    }

    private Map<RowKey, RowValue> collectAssignedValues(List<CommittedBatch> batches) {
        var values = new LinkedHashMap<RowKey, RowValue>();
        for (CommittedBatch batch : batches) {
            RowOperation operation = batch.operation();
            if (operation.hasReplacedRange()) {
                presentKeys.stream()
                        .filter(key -> key.isIn(operation.getReplacedRange()))
                        .forEach(key -> values.put(key, RowValue.ABSENT));
            }
            RowKey.listKeys(operation.getDeletedKeys()).forEach(key -> values.put(key, RowValue.ABSENT));
            values.putAll(RowValue.decodeRows(operation.getWrittenRows()));
        }
        values.keySet().removeIf(key -> key.selectShard(schema) != shard);
        return values;
    }

    private Map<RowKey, Integer> countEvents(List<CommittedBatch> batches) {
        var eventCounts = new LinkedHashMap<RowKey, Integer>();
        for (CommittedBatch batch : batches) {
            for (RowKey key : batch.listEventKeys(schema, settings)) {
                if (key.selectShard(schema) == shard) {
                    eventCounts.merge(key, 1, Integer::sum);
                }
            }
        }
        return eventCounts;
    }

    private Map<RowKey, RowValue> readRows(List<RowKey> keys) {
        if (keys.isEmpty()) {
            return Map.of();
        }
        var keyBatch = new KeyBatch();
        keys.forEach(key -> keyBatch.add(key.feature(), key.id()));
        var rows = new RowBatch(schema);
        rows.reserveRows(keys.size());
        var tables = new ShardTable[schema.shardCount()];
        tables[shard] = table;
        reader.readRows(tables, keyBatch, rows, new long[tables.length], true);
        var values = new LinkedHashMap<RowKey, RowValue>();
        List<Short> weights = Shorts.asList(rows.getWeights());
        int rowLength = rows.getRowLength();
        for (int index = 0; index < keys.size(); index++) {
            var value = new RowValue(
                    weights.subList(index * rowLength, (index + 1) * rowLength), rows.getEventCounts()[index]);
            RowKey key = keys.get(index);
            values.put(key, dormant.resolveRow(key, rows.getPresence()[index] ? value : RowValue.ABSENT));
        }
        return values;
    }
}
