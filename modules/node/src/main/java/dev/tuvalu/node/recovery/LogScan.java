package dev.tuvalu.node.recovery;

import com.google.common.collect.BoundType;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;
import dev.tuvalu.storage.bookkeeper.LedgerSalvage.EntryConsumer;
import dev.tuvalu.storage.bookkeeper.LedgerSalvage.LedgerEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** What can still be read of one log. The scan fences the writer, which takes the log over again unless it is locked. */
final class LogScan {
    /** The log's entries {@code [startOffset, endOffset)} are in {@code ledger}. */
    record LedgerSpan(LogLedger ledger, long startOffset, long endOffset) {}

    private final RecoveryContext context;
    private final LogMetadata metadata;
    private final List<LedgerSpan> spans = new ArrayList<>();
    private final RangeSet<Long> lostOffsets = TreeRangeSet.create();
    private long endOffset;
    private boolean endCertain = true;

    /** Reads every retained entry. */
    LogScan(RecoveryContext context, LogEditor log) throws Exception {
        this.context = context;
        metadata = context.runOnLoop(log::readMetadata);
        endOffset = metadata.getStartOffset();
        for (LogLedger ledger : metadata.getLedgersList()) {
            long entryCount = ledger.getEntryCount();
            if (ledger.getState() == LogLedger.State.OPEN) {
                LedgerEnd end = context.salvage().findEnd(ledger.getLedgerId());
                long foundCount = end.entryCount() - LogEditor.FIRST_ENTRY;
                endCertain &= end.isCertain() && foundCount >= entryCount;
                entryCount = Math.max(entryCount, foundCount);
            }
            spans.add(new LedgerSpan(ledger, endOffset, endOffset + entryCount));
            endOffset += entryCount;
        }
        readEntries(getStartOffset(), endOffset, (offset, entry) -> {
            if (entry.isEmpty()) {
                lostOffsets.add(Range.closedOpen(offset, offset + 1));
            }
        });
        // A running writer may have truncated the log meanwhile.
        lostOffsets.remove(Range.lessThan(context.runOnLoop(log::readMetadata).getStartOffset()));
    }

    long getStartOffset() {
        return metadata.getStartOffset();
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Returns false when acknowledged entries may have followed the end. */
    boolean isEndCertain() {
        return endCertain;
    }

    ByteString getPendingEntry() {
        return metadata.getPendingEntry();
    }

    List<LedgerSpan> getSpans() {
        return List.copyOf(spans);
    }

    /** Returns a mutable copy, whose ranges are closed below and open above. */
    RangeSet<Long> copyLostOffsets() {
        return TreeRangeSet.create(lostOffsets);
    }

    /** Returns the end of the readable entries that start at {@code offset}; {@code offset} itself if there are none. */
    long findReadableEnd(long offset) {
        if (offset < getStartOffset() || offset >= endOffset) {
            return offset;
        }
        RangeSet<Long> following = lostOffsets.subRangeSet(Range.atLeast(offset));
        return following.isEmpty() ? endOffset : following.span().lowerEndpoint();
    }

    /** Returns the first readable entry at or after {@code offset}. */
    Optional<ByteString> readEntryFrom(long offset) throws Exception {
        RangeSet<Long> readable = listReadableOffsets().subRangeSet(Range.downTo(offset, BoundType.CLOSED));
        return readable.isEmpty() ? Optional.empty() : readEntry(readable.span().lowerEndpoint());
    }

    Optional<ByteString> readLastEntry() throws Exception {
        RangeSet<Long> readable = listReadableOffsets();
        return readable.isEmpty() ? Optional.empty() : readEntry(readable.span().upperEndpoint() - 1);
    }

    /** Passes each retained entry of {@code [fromOffset, toOffset)} to {@code consumer}, with its offset. */
    void readEntries(long fromOffset, long toOffset, EntryConsumer consumer) throws Exception {
        for (LedgerSpan span : spans) {
            long shift = LogEditor.FIRST_ENTRY - span.startOffset();
            context.salvage()
                    .readEntries(
                            span.ledger().getLedgerId(),
                            Math.max(fromOffset, span.startOffset()) + shift,
                            Math.min(toOffset, span.endOffset()) + shift,
                            (entryId, entry) -> consumer.acceptEntry(entryId - shift, entry));
        }
    }

    /** Returns text such as "3 to 7, 9", in which each number is an offset plus {@code shift}. */
    static String formatOffsets(RangeSet<Long> offsets, long shift) {
        return offsets.asRanges().stream()
                .map(range -> range.upperEndpoint() - range.lowerEndpoint() == 1
                        ? Long.toString(range.lowerEndpoint() + shift)
                        : (range.lowerEndpoint() + shift) + " to " + (range.upperEndpoint() - 1 + shift))
                .collect(Collectors.joining(", "));
    }

    private RangeSet<Long> listReadableOffsets() {
        return lostOffsets.complement().subRangeSet(Range.closedOpen(getStartOffset(), endOffset));
    }

    private Optional<ByteString> readEntry(long offset) throws Exception {
        List<ByteString> entries = new ArrayList<>();
        readEntries(offset, offset + 1, (_, entry) -> entry.ifPresent(entries::add));
        return entries.stream().findFirst();
    }
}
