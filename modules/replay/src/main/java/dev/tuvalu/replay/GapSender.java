package dev.tuvalu.replay;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.replay.FileReplayer.Options;
import dev.tuvalu.replay.FileReplayer.Result;
import dev.tuvalu.replay.StripeSender.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Sends the events of a replay's {@link ReplayGap}s. A gap's parent may have been rewound since the repair, and then sends those
 * events itself. So a gap covers only offsets that its ancestors have passed, and is finished before any of them advances.
 */
final class GapSender {
    private static final int BATCH_EVENTS = 4 * FileReplayer.WINDOW_EVENTS;

    /** An unfinished gap. Its events are those of its stripe in {@code [startOffset, endOffset)}. */
    private record Gap(String name, ReplayGap stored, int stripe, long startOffset, long endOffset) {
        boolean isEmpty() {
            return startOffset >= endOffset;
        }
    }

    private record Transfer(Gap gap, StripeSender sender, List<Entry> entries) {}

    private final ReplayIdentity identity;
    private final ReplayOffsets offsets;
    private final Options options;
    private final RateLimiter rateLimiter;
    private long nextOffset = ReplayIdentity.FIRST_OFFSET;

    /** Uses the latest sources that {@code offsets} has read. */
    GapSender(ReplayIdentity identity, ReplayOffsets offsets, Options options) {
        this.identity = identity;
        this.offsets = offsets;
        this.options = options;
        rateLimiter = RateLimiter.create(options.eventsPerSecond());
    }

    boolean hasGaps() {
        return !listGaps().isEmpty();
    }

    /** Call it at most once. */
    Result sendGaps(SortedEvents history, ReplayCluster cluster, BatchFilter filter) throws IOException {
        ListMultimap<Integer, Transfer> transfersByStripe = ArrayListMultimap.create();
        for (Gap gap : listGaps()) {
            var sender = new StripeSender(
                    cluster, history.getSchema(), filter, identity, gap.name(), offsets.getOffset(gap.name()));
            if (gap.isEmpty()) {
                sender.sendEntries(List.of(), gap.stored().endOffset());
            } else if (!needsPermission(gap)) {
                transfersByStripe.put(gap.stripe(), new Transfer(gap, sender, new ArrayList<>()));
            }
        }
        if (!transfersByStripe.isEmpty()) {
            history.forEachRow("Sending lost events", row -> addRow(row, transfersByStripe));
        }
        var result = Result.EMPTY;
        for (Transfer transfer : transfersByStripe.values()) {
            sendEntries(transfer, transfer.gap().stored().endOffset());
            result = result.addCounts(transfer.sender().getResult());
        }
        return result;
    }

    void checkNoGapRemains() throws IOException {
        List<Gap> gaps = listGaps();
        if (!gaps.stream().allMatch(this::needsPermission)) {
            throw ReplayOffsets.createRewindError();
        }
        if (!gaps.isEmpty()) {
            throw new IOException(
                    ("\"tuvalu recover\" lost events of this replay that some shards may have trained; all others are saved."
                                    + " --allow-lost-offsets trains them, which may repeat some. To do without them, pass these to"
                                    + " \"tuvalu sources --remove\": %s")
                            .formatted(String.join(
                                    " ", gaps.stream().map(Gap::name).toList())));
        }
    }

    private boolean needsPermission(Gap gap) {
        return gap.stored().isUncertain() && !options.allowsLostOffsets();
    }

    private void addRow(Event row, ListMultimap<Integer, Transfer> transfersByStripe) throws IOException {
        long offset = nextOffset++;
        if (row.getOutcome().hasUnknownAction()) {
            return;
        }
        for (Transfer transfer : transfersByStripe.get(identity.selectStripe(row, offset))) {
            if (offset >= transfer.gap().startOffset()
                    && offset < transfer.gap().endOffset()) {
                transfer.entries().add(new Entry(offset, row));
                if (transfer.entries().size() == BATCH_EVENTS) {
                    sendEntries(transfer, offset + 1);
                }
            }
        }
    }

    private void sendEntries(Transfer transfer, long endOffset) throws IOException {
        rateLimiter.acquire(Math.max(1, transfer.entries().size()));
        transfer.sender().sendEntries(transfer.entries(), endOffset);
        transfer.entries().clear();
    }

    private List<Gap> listGaps() {
        return offsets.listSourceNames().stream()
                .flatMap(name -> ReplayGap.parseName(name).flatMap(gap -> findGap(name, gap)).stream())
                .toList();
    }

    /** Returns nothing for a finished gap, or one of another replay. */
    private Optional<Gap> findGap(String name, ReplayGap stored) {
        long startOffset = Math.max(ReplayIdentity.FIRST_OFFSET, offsets.getOffset(name));
        long endOffset = Long.MAX_VALUE;
        String rootName = name;
        for (var gap = Optional.of(stored); gap.isPresent(); gap = ReplayGap.parseName(rootName)) {
            rootName = gap.get().parentName();
            startOffset = Math.max(startOffset, gap.get().startOffset());
            endOffset = Math.min(endOffset, Math.min(gap.get().endOffset(), offsets.getOffset(rootName)));
        }
        int stripe = identity.sourceNames().indexOf(rootName);
        return stripe < 0 || offsets.getOffset(name) >= stored.endOffset()
                ? Optional.empty()
                : Optional.of(new Gap(name, stored, stripe, startOffset, endOffset));
    }
}
