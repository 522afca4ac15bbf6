package dev.tuvalu.table.skip;

import static dev.tuvalu.table.skip.WordList.RECORD_HEADER;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.core.data.KeyRanges;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.table.memory.TableAllocator;
import dev.tuvalu.table.memory.TableMemory;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The skip records of one table, by segment. All methods belong to the table's writer thread, except {@link #getDemotions}. */
public final class SkipStore {
    private final boolean hasHistories;
    private final TableMemory memory;
    private final TableAllocator allocator;
    private final RecordMaps histories;
    private final PreparedHistories prepared = new PreparedHistories();
    private final DemotionStore demotions;
    private final SkipHistory history = new SkipHistory();
    private final WordList historyRecords = new WordList();
    private final WordList demotionRecords = new WordList();
    private final RecordPrefetcher prefetcher;
    private final SkipCodec codec = new SkipCodec();
    private final SwipeList swipes = new SwipeList();

    /** Only a trainer's table {@code hasHistories}. */
    public SkipStore(int segmentCount, boolean hasHistories, TableMemory memory) {
        this.hasHistories = hasHistories;
        this.memory = memory;
        allocator = new TableAllocator(memory, TableMemory.BlockKind.SKIP_RECORD);
        histories = new RecordMaps(segmentCount, allocator, SkipHistory.DEFAULT_LENGTH);
        prefetcher = new RecordPrefetcher(histories);
        demotions = new DemotionStore(segmentCount, allocator);
    }

    public DemotionStore getDemotions() {
        return demotions;
    }

    public long getSizeBytes() {
        return allocator.getAllocatedBytes();
    }

    /** Applies the changes of the step of {@code version} to the users whose key hashes are selected. */
    public void applyChanges(long version, long clockMillis, SkipChanges changes, LongPredicate isSelected) {
        decodeRecords(changes);
        demotions.applyRecords(version, demotionRecords, isSelected);
        // The records of histories follow the swipes, because one replaces the history of a user whose row is new.
        if (prepared.isResultOf(changes.getSwipes())) {
            prepared.writeHistories(histories, prefetcher, clockMillis);
        } else if (hasHistories && !changes.getSwipes().isEmpty()) {
            applySwipes(changes, clockMillis, isSelected);
        }
        prepared.clear();
        long[] words = historyRecords.getWords();
        for (int offset = 0; offset < historyRecords.getSize(); offset = historyRecords.findNextRecord(offset)) {
            if (isSelected.test(words[offset])) {
                historyRecords.writeRecord(offset, histories);
            }
        }
    }

    /** Returns the records of one segment, as the changes that write them to an empty one. */
    public SkipChanges exportSegment(int number, boolean withHistories) {
        demotionRecords.clear();
        demotions.selectSegment(number).exportRecords(demotionRecords);
        historyRecords.clear();
        if (withHistories) {
            selectHistories(number).exportRecords(historyRecords);
        }
        return SkipChanges.newBuilder()
                .setDemotions(SkipCodec.encodeDemotions(demotionRecords))
                .setHistories(historyRecords.encode())
                .build();
    }

    /** Replaces the records of one segment by a result of {@link #exportSegment}. */
    public void importSegment(int number, SkipChanges records) {
        prepared.clear();
        decodeRecords(records);
        demotions.replaceSegment(number, () -> replaceRecords(demotions.selectSegment(number), demotionRecords));
        replaceRecords(selectHistories(number), historyRecords);
    }

    public long digestDemotions(int number) {
        return demotions.selectSegment(number).computeDigest();
    }

    public long digestHistories(int number) {
        return selectHistories(number).computeDigest();
    }

    /** Returns a user's history for {@code RowValues.skip_histories}; empty if she has none. */
    public ByteString encodeHistory(long userHash) {
        RecordBlock block = histories.getBlock(userHash);
        int slot = block.findSlot(userHash);
        if (slot == RecordBlock.NO_SLOT) {
            return ByteString.EMPTY;
        }
        history.loadRecord(block, slot);
        return history.encodeEntries();
    }

    /** Returns the same for the users in {@code range}, by the hashes of their keys. The range has this store's segment count. */
    public Map<Long, ByteString> encodeHistories(KeyRange range) {
        return IntStream.range(range.getFirstSegment(), range.getEndSegment())
                .mapToObj(histories::selectMap)
                .flatMap(segment -> segment.streamSlots().mapToObj(segment::getKey))
                .filter(key -> KeyRanges.containsHash(range, key))
                .collect(Collectors.toMap(key -> key, this::encodeHistory));
    }

    /** Returns an upper bound of the size of all results of {@link #encodeHistory} in one segment. */
    public long estimateHistoryBytes(int number) {
        return (long) selectHistories(number).getSize()
                * selectHistories(number).getSlotBytes();
    }

    public void clear() {
        prepared.clear();
        for (int number = 0; number < histories.getSegmentCount(); number++) {
            demotions.replaceSegment(number, demotions.selectSegment(number)::clear);
            selectHistories(number).clear();
        }
    }

    int getSegmentCount() {
        return histories.getSegmentCount();
    }

    PreparedHistories getPreparedHistories() {
        return prepared;
    }

    TableMemory getMemory() {
        return memory;
    }

    RecordMap selectHistories(long hashOrNumber) {
        return histories.selectMap(hashOrNumber);
    }

    /** Loads the history of the user of {@code pair} into {@code target}, and returns its slot. */
    int loadHistory(SwipeList list, int pair, SkipHistory target) {
        int slot = prefetcher.findSlot(list.getKey(pair), pair);
        target.loadRecord(histories.getBlock(list.getKey(pair)), slot);
        return slot;
    }

    /** Prefetches the histories of a batch of pairs if one starts at {@code pair}. */
    void prefetchHistories(SwipeList list, int pair) {
        if (pair % RecordPrefetcher.BATCH_SIZE == 0) {
            prefetcher.prefetchSwipes(list, pair);
        }
    }

    private void decodeRecords(SkipChanges changes) {
        codec.decodeDemotions(changes.getDemotions(), demotionRecords);
        historyRecords.decodeRecords(hasHistories ? changes.getHistories() : ByteString.EMPTY, SkipHistory.MAX_LENGTH);
    }

    private void applySwipes(SkipChanges changes, long clockMillis, LongPredicate isSelected) {
        var rule = new SkipRule(changes.getWindow(), changes.getDuration());
        codec.decodeSwipes(changes.getSwipes(), changes.getHasFingerprints(), swipes.getPairs());
        long time = 0;
        for (int pair = 0; pair < swipes.getPairCount(); pair++) {
            prefetchHistories(swipes, pair);
            long key = swipes.getKey(pair);
            if (swipes.isTime(pair)) {
                time = key;
            } else if (swipes.startsSwipe(pair) && isSelected.test(key)) {
                int slot = loadHistory(swipes, pair, history);
                history.addSwipe(swipes, pair, time, changes.getOwnerTime(), rule);
                if (history.isEmpty()) {
                    continue;
                }
                long[] words = history.finishRecord(clockMillis, swipes.hasDemotions(pair));
                if (!histories.getBlock(key).tryWriteRecord(slot, words, 0, history.getLength())) {
                    selectHistories(key).writeRecord(key, words, 0, history.getLength());
                }
            }
        }
    }

    private static void replaceRecords(RecordMap segment, WordList records) {
        segment.clear();
        long[] words = records.getWords();
        int count = 0;
        long width = 0;
        for (int offset = 0; offset < records.getSize(); offset = records.findNextRecord(offset)) {
            count++;
            width = Math.max(width, words[offset + 1]);
        }
        if (width > 0) {
            segment.reserveRecords(count, (int) width);
        }
        for (int offset = 0; offset < records.getSize(); offset = records.findNextRecord(offset)) {
            segment.writeRecord(words[offset], words, offset + RECORD_HEADER, (int) words[offset + 1]);
        }
    }
}
