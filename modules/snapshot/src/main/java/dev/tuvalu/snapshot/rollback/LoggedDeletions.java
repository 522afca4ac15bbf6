package dev.tuvalu.snapshot.rollback;

import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.NumberKnots;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The deletions that a rollback has read from the event logs. An earlier event of a deleted ID must still train its other rows, so
 * its copy names a random <em>substitute</em> ID, whose rows are deleted at the end. A number is replaced by its knot that has no
 * deletion, or else by a substitute knot. Thread-safe.
 */
final class LoggedDeletions {
    private record Key(int table, long id) {}

    /** The substitute knot lies between 1e120 and 1e270, far from real quantities and from the limits of float and double. */
    private static final int MIN_SUBSTITUTE_KNOT = 400;

    private static final int SUBSTITUTE_KNOT_COUNT = 497;

    private final Map<Key, Token> tokensByKey = new ConcurrentHashMap<>();
    private final Map<Integer, Long> substituteIdsByTable = new ConcurrentHashMap<>();
    private final int partitionCount;
    private final long substituteId;

    LoggedDeletions(int partitionCount, long substituteId) {
        this.partitionCount = partitionCount;
        this.substituteId = substituteId;
    }

    /** {@code token} covers the entry that deletes or announces {@code keys}. */
    void addKeys(RowKeys keys, Token token) {
        for (int index = 0; index < keys.getIdsCount(); index++) {
            tokensByKey.merge(new Key(keys.getFeatures().byteAt(index), keys.getIds(index)), token, Token::merge);
        }
    }

    /** Returns whether a deletion of the key lies at or above its partition's offset. */
    boolean isDeletedAfter(int table, long id, IntToLongFunction getOffset) {
        Token token = tokensByKey.get(new Key(table, id));
        for (int partition = 0; token != null && partition < partitionCount; partition++) {
            if (token.getOffset(partition) > getOffset.applyAsLong(partition)) {
                return true;
            }
        }
        return false;
    }

    /** Replaces each ID that has a deletion which {@code predecessors} does not cover. */
    StoredBatch substituteIds(Schema schema, StoredBatch batch, Token predecessors) {
        if (tokensByKey.isEmpty()) {
            return batch;
        }
        var events = new EventBatch(schema);
        events.addAll(batch);
        ByteBuffer ids = ByteBuffer.allocate(batch.getIds().size()).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < schema.getFeatureCount(); index++) {
            Schema.Feature feature = schema.getFeature(index);
            long[] column = events.getColumn(index);
            for (int idIndex = 0; idIndex < events.getIdStart(index, events.getSize()); idIndex++) {
                ids.putLong(
                        feature.isNumeric()
                                ? replaceDeletedNumber(feature.table(), column[idIndex], predecessors)
                                : replaceDeletedId(feature.table(), column[idIndex], predecessors));
            }
        }
        return batch.toBuilder()
                .setIds(UnsafeByteOperations.unsafeWrap(ids.array()))
                .build();
    }

    RowKeys listSubstituteKeys() {
        var keys = new KeyBatch();
        new TreeMap<>(substituteIdsByTable).forEach(keys::add);
        return RowOperations.encodeKeys(keys);
    }

    private long replaceDeletedId(int table, long id, Token predecessors) {
        if (!isDeletedAfter(table, id, predecessors::getOffset)) {
            return id;
        }
        substituteIdsByTable.put(table, substituteId);
        return substituteId;
    }

    private long replaceDeletedNumber(int table, long number, Token predecessors) {
        IntPredicate isDeleted = knot -> isDeletedAfter(table, NumberKnots.getRowId(knot), predecessors::getOffset);
        if (NumberKnots.listKnots(number).noneMatch(isDeleted)) {
            return number;
        }
        return NumberKnots.encodeKnot(NumberKnots.listKnots(number)
                .filter(knot -> !isDeleted.test(knot) && Math.abs(knot) < NumberKnots.MAX_KNOT)
                .findFirst()
                .orElseGet(() -> registerSubstituteKnot(table)));
    }

    private int registerSubstituteKnot(int table) {
        int knot = MIN_SUBSTITUTE_KNOT + Math.floorMod(substituteId, SUBSTITUTE_KNOT_COUNT);
        substituteIdsByTable.put(table, NumberKnots.getRowId(knot));
        return knot;
    }
}
