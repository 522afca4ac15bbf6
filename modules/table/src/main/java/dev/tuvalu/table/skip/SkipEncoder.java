package dev.tuvalu.table.skip;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.KeyRanges;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.proto.SkipChanges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.stream.IntStream;

/** Computes the skip changes of a shard's next step, without changing its records. Use it on the table's writer thread. */
public final class SkipEncoder {
    private final SkipRule rule;
    private final SkipHistory history = new SkipHistory();
    private final SwipeGroups groups = new SwipeGroups();
    private final BitSet growingSegments = new BitSet();
    private final WordList histories = new WordList();
    private final WordList demotions = new WordList();

    /** The demotions of users who also had some before the step. Most of them are unchanged. */
    private final WordList continuedDemotions = new WordList();

    private final long[] tags = new long[SkipHistory.MAX_DEMOTIONS];

    public SkipEncoder(SkipRule rule) {
        this.rule = rule;
    }

    /** {@code ownerTime} is this node's current {@link dev.tuvalu.core.cluster.SwipeTime}. */
    public SkipChanges encodeSwipes(
            SkipStore store, SwipeList swipes, NewUsers newUsers, long ownerTime, SkipRetention retention) {
        startStep();
        store.getPreparedHistories().clear();
        groups.groupSwipes(swipes);
        growingSegments.clear();
        continuedDemotions.clear();
        var removedUsers = new LinkedHashSet<Long>();
        for (long userHash : newUsers.keyHashes()) {
            if (!groups.tryMarkNewUser(userHash)) {
                removedUsers.add(userHash);
            }
        }
        for (int pair = 0; pair < swipes.getPairCount(); pair++) {
            store.prefetchHistories(swipes, pair);
            if (groups.isFirstPair(pair)) {
                encodeUser(store, swipes, pair, ownerTime, newUsers.clockMillis());
            }
        }
        store.getDemotions().selectChangedRecords(continuedDemotions, demotions);
        retention.selectUsers(store, groups, growingSegments, removedUsers::add);
        removedUsers.forEach(userHash -> removeUser(store, userHash));
        SkipChanges.Builder changes = finishStep();
        if (swipes.getPairCount() > 0) {
            changes.setHasFingerprints(swipes.hasFingerprints())
                    .setSwipes(SkipCodec.encodeSwipes(swipes.getPairs(), changes.getHasFingerprints()))
                    .setWindow(rule.window())
                    .setDuration(rule.duration())
                    .setOwnerTime(ownerTime);
            store.getPreparedHistories().setSwipes(changes.getSwipes());
        }
        return changes.build();
    }

    /** Returns the changes of a step that must precede {@link #encodeOperation}, if the replaced range has too many records for one step. */
    public Optional<SkipChanges> encodePartialRemoval(SkipStore store, RowOperation operation) {
        long[] keys = listReplacedKeys(store, operation);
        if (keys.length <= SkipRetention.MAX_REMOVALS_PER_STEP) {
            return Optional.empty();
        }
        startStep();
        Arrays.stream(keys, 0, SkipRetention.MAX_REMOVALS_PER_STEP).forEach(key -> removeUser(store, key));
        return Optional.of(finishStep().build());
    }

    /** A row that {@code operation} deletes or replaces loses its records, and a written row gets those that it carries. */
    public SkipChanges encodeOperation(SkipStore store, RowOperation operation, long clockMillis) {
        startStep();
        Arrays.stream(listReplacedKeys(store, operation)).forEach(key -> removeUser(store, key));
        KeyBatch deletedKeys = RowOperations.decodeKeys(operation.getDeletedKeys());
        for (int index = 0; index < deletedKeys.getSize(); index++) {
            removeUser(store, deletedKeys.getHash(index));
        }
        RowValues rows = operation.getWrittenRows();
        KeyBatch writtenKeys = RowOperations.decodeKeys(rows.getKeys());
        for (int index = 0; index < writtenKeys.getSize(); index++) {
            long key = writtenKeys.getHash(index);
            ByteString entries = rows.getSkipHistoriesOrDefault(index, ByteString.EMPTY);
            if (entries.isEmpty()) {
                removeUser(store, key);
            } else {
                history.loadEntries(entries, rule);
                int count = history.computeDemotions(rule, tags);
                histories.addRecord(
                        key,
                        history.finishRecord(clockMillis - rows.getIdleMillis(index), count > 0),
                        history.getLength());
                demotions.addRecord(key, tags, count);
            }
        }
        return finishStep().build();
    }

    private void encodeUser(SkipStore store, SwipeList swipes, int firstPair, long ownerTime, long clockMillis) {
        long userHash = swipes.getKey(firstPair);
        int slot = store.loadHistory(swipes, firstPair, history);
        if (slot == RecordBlock.NO_SLOT) {
            growingSegments.set((int) userHash & (store.getSegmentCount() - 1));
        }
        boolean hadDemotions = history.hadDemotions();
        boolean isReplaced = slot != RecordBlock.NO_SLOT && groups.isNewUser(firstPair);
        if (isReplaced) {
            history.clear();
        }
        boolean canHaveDemotions = hadDemotions;
        int lastPair = firstPair;
        for (int pair = firstPair; pair != SwipeGroups.NO_PAIR; pair = groups.getNextPair(pair)) {
            canHaveDemotions |= history.addSwipe(swipes, pair, groups.getTime(pair), ownerTime, rule);
            lastPair = pair;
        }
        int count = canHaveDemotions ? history.computeDemotions(rule, tags) : 0;
        swipes.setHasDemotions(lastPair, count > 0);
        if (hadDemotions && count > 0) {
            continuedDemotions.addRecord(userHash, tags, count);
        } else if (hadDemotions || count > 0) {
            demotions.addRecord(userHash, tags, count);
        }
        if (isReplaced) {
            histories.addRecord(
                    userHash,
                    history.finishRecord(clockMillis, count > 0),
                    history.isEmpty() ? 0 : history.getLength());
        }
        if (!history.isEmpty()) {
            store.getPreparedHistories().addHistory(userHash, slot, history, count > 0);
        }
    }

    private void removeUser(SkipStore store, long userHash) {
        if (store.selectHistories(userHash).containsKey(userHash)) {
            histories.addRecord(userHash, tags, 0);
            if (store.getDemotions().selectSegment(userHash).containsKey(userHash)) {
                demotions.addRecord(userHash, tags, 0);
            }
        }
    }

    /** Returns the keys of the replaced range, up to one more than a step can remove. */
    private static long[] listReplacedKeys(SkipStore store, RowOperation operation) {
        KeyRange range = operation.getReplacedRange();
        return IntStream.range(0, operation.hasReplacedRange() ? store.getSegmentCount() : 0)
                .filter(number -> KeyRanges.overlapsSegment(range, number, store.getSegmentCount()))
                .mapToObj(store::selectHistories)
                .flatMapToLong(segment -> segment.streamSlots()
                        .mapToLong(segment::getKey)
                        .filter(key -> KeyRanges.containsHash(range, key))
                        .sorted())
                .limit(SkipRetention.MAX_REMOVALS_PER_STEP + 1)
                .toArray();
    }

    private void startStep() {
        histories.clear();
        demotions.clear();
    }

    private SkipChanges.Builder finishStep() {
        return SkipChanges.newBuilder()
                .setHistories(histories.encode())
                .setDemotions(SkipCodec.encodeDemotions(demotions));
    }
}
