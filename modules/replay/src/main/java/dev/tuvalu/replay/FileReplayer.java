package dev.tuvalu.replay;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.replay.StripeSender.Entry;
import dev.tuvalu.replay.StripeSender.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Sends events in time order so that each is trained once, however often and wherever the replay is run. It divides
 * each window of consecutive events among the stripes of a {@link ReplayIdentity}, and omits the events below a stripe's
 * offset. The cluster saves only a batch that starts at that offset, and moves the offset in the same log entry.
 */
public final class FileReplayer {
    static final int WINDOW_EVENTS = 500;

    /**
     * The settings of one run.
     *
     * @param replayId distinguishes deliberate repetitions of one input
     * @param eventsPerSecond limits the sending rate; may be infinite
     * @param allowsLostOffsets whether a source starts at the first event although its offset may have been lost, and
     *     whether lost events are sent although some shards may have trained them, as well as an input that may repeat another replay
     * @param allowsUnrecordedDeletions whether events are sent although they are older than the record of deletions
     */
    public record Options(
            String replayId, double eventsPerSecond, boolean allowsLostOffsets, boolean allowsUnrecordedDeletions) {}

    /**
     * The events that this run has saved. Another run has passed the others.
     *
     * @param resentCount the part of {@code savedCount} that was reported as a duplicate of an attempt without a response
     * @param droppedCount the further events that this run has omitted, because they name an ID that was deleted after them
     */
    public record Result(long savedCount, long resentCount, long droppedCount) {
        static final Result EMPTY = new Result(0, 0, 0);

        Result addCounts(Result other) {
            return new Result(
                    savedCount + other.savedCount, resentCount + other.resentCount, droppedCount + other.droppedCount);
        }
    }

    private static final class Stripe {
        private final StripeSender sender;
        private final Future<Result> result;
        private List<Entry> entries = new ArrayList<>();

        Stripe(StripeSender sender, ExecutorService executor) {
            this.sender = sender;
            this.result = executor.submit(sender::sendWindows);
        }

        Result waitForResult() throws IOException {
            try {
                return result.get();
            } catch (InterruptedException error) {
                throw convertInterruption(error);
            } catch (ExecutionException error) {
                Throwable cause = Objects.requireNonNull(error.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IllegalStateException(cause);
            }
        }
    }

    private final ReplayIdentity identity;
    private final List<Stripe> stripes;
    private final RateLimiter rateLimiter;
    private long nextOffset = ReplayIdentity.FIRST_OFFSET;
    private int windowEventCount;

    private FileReplayer(ReplayIdentity identity, List<Stripe> stripes, double eventsPerSecond) {
        this.identity = identity;
        this.stripes = stripes;
        this.rateLimiter = RateLimiter.create(eventsPerSecond);
    }

    /** Returns once all events are acknowledged. */
    public static Result replayEvents(SortedEvents history, Options options, ReplayCluster cluster) throws IOException {
        ReplayIdentity identity = new IdentitySelector(history, options, cluster.listSources()).selectIdentity();
        var offsets = new ReplayOffsets(cluster, history.getSchema(), identity);
        offsets.readSources();
        var gaps = new GapSender(identity, offsets, options);
        if (offsets.isFinished() && !gaps.hasGaps()) {
            return Result.EMPTY;
        }
        offsets.startSources(options.allowsLostOffsets());
        var filter = new BatchFilter(cluster, history, options.allowsUnrecordedDeletions());
        Result result = gaps.sendGaps(history, cluster, filter);
        if (!offsets.isFinished()) {
            result = result.addCounts(sendStripes(history, options, cluster, filter, identity, offsets));
        }
        offsets.readSources();
        if (!offsets.isFinished()) {
            throw ReplayOffsets.createRewindError();
        }
        gaps.checkNoGapRemains();
        return result;
    }

    private static Result sendStripes(
            SortedEvents history,
            Options options,
            ReplayCluster cluster,
            BatchFilter filter,
            ReplayIdentity identity,
            ReplayOffsets offsets)
            throws IOException {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Stripe> stripes = identity.sourceNames().stream()
                    .map(name -> new Stripe(
                            new StripeSender(
                                    cluster, history.getSchema(), filter, identity, name, offsets.getOffset(name)),
                            executor))
                    .toList();
            try {
                return new FileReplayer(identity, stripes, options.eventsPerSecond()).sendRows(history);
            } finally {
                executor.shutdownNow();
            }
        }
    }

    private Result sendRows(SortedEvents history) throws IOException {
        history.forEachRow("Sending", this::addRow);
        var result = Result.EMPTY;
        for (Stripe stripe : stripes) {
            result = result.addCounts(stripe.waitForResult());
        }
        return result;
    }

    private void addRow(Event row) throws IOException {
        long offset = nextOffset++;
        Stripe stripe = stripes.get(identity.selectStripe(row, offset));
        if (!row.getOutcome().hasUnknownAction() && offset >= stripe.sender.getSourceOffset()) {
            stripe.entries.add(new Entry(offset, row));
            windowEventCount++;
        }
        if (windowEventCount == WINDOW_EVENTS || nextOffset == identity.endOffset()) {
            queueWindow();
        }
    }

    private void queueWindow() throws IOException {
        if (windowEventCount > 0) {
            rateLimiter.acquire(windowEventCount);
        }
        try {
            for (Stripe stripe : stripes) {
                do {
                    // A sender ends before its last window only by failing.
                    if (stripe.result.isDone()) {
                        stripe.waitForResult();
                    }
                } while (!stripe.sender.offerWindow(new Window(stripe.entries, nextOffset)));
                stripe.entries = new ArrayList<>();
            }
        } catch (InterruptedException error) {
            throw convertInterruption(error);
        }
        windowEventCount = 0;
    }

    private static IOException convertInterruption(InterruptedException error) {
        Thread.currentThread().interrupt();
        return new IOException("The replay was interrupted", error);
    }
}
