package dev.tuvalu.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.DormantImage;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.log.EntryWindow;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.DormantTier;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of one shard: its state and a window of recent steps.
 *
 * <p>States: <em>unset</em> (no stream position), then <em>loading</em> after {@link #beginLoading}, then
 * <em>complete</em> once every segment is at the stream's version. {@link #discardState} returns to unset. Only a
 * complete copy publishes a snapshot, and only committed steps are ever added, so a copy never rolls a step back.
 *
 * <p>Confined to its loop, except for {@link #getReadView} and {@link #awaitReadView}.
 */
public final class ShardCopy {
    private static final int CHUNK_BYTES = 512 << 10;
    private static final int MAX_WINDOW_STEPS = 4096;
    private static final Duration VERSION_DEMAND_DURATION = Duration.ofSeconds(2);

    /** A step and the estimated time of its commit on this node's clock, which only metrics use. */
    public record TimedStep(Step step, long commitNanos) {}

    /** The steps that a chunk in transit may lack: the window's at the time of its request, and all later ones. */
    public final class Transfer {
        private final long startVersion = window.getStartOffset();
        private final List<TimedStep> steps = new ArrayList<>(window.readEntries(startVersion, Integer.MAX_VALUE));

        /** Installs the chunk and brings it to the stream's version; returns false when it is too old for that. */
        public boolean importChunk(SegmentChunk chunk) {
            long oldestVersion = installSegments(chunk);
            if (oldestVersion < startVersion) {
                return false;
            }
            steps.stream()
                    .skip(oldestVersion - startVersion)
                    .forEach(timed -> getState().applyStep(timed.step()));
            publishIfComplete();
            return true;
        }

        /** Stops collecting steps. */
        public void close() {
            transfers.remove(this);
        }
    }

    private record Waiter(
            Predicate<ShardReadView> condition, CompletableFuture<Boolean> result, EventLoop.Timer timer) {}

    private final int shard;
    private final EventLoop loop;
    private final ShardStateFactory stateFactory;
    private final long windowBytes;
    private final EntryWindow<TimedStep> window;
    private final MemoryGuard memoryGuard;
    private final StepPublisher publisher = new StepPublisher(this);
    private final List<Waiter> waiters = new ArrayList<>();
    private final List<Transfer> transfers = new ArrayList<>();
    private final List<DigestJob> digestJobs = new ArrayList<>();
    private final Deque<TimedStep> pendingSteps = new ArrayDeque<>();
    private long pendingBytes;
    private @Nullable ShardState state;
    private Step lastStep = Step.getDefaultInstance();
    private volatile @Nullable ShardReadView readView;
    private volatile @Nullable DormantTier dormantTier;
    private volatile long versionDemandEndNanos;

    ShardCopy(
            int shard,
            EventLoop loop,
            ShardStateFactory stateFactory,
            long windowBytes,
            MemoryGuard.NodeBudget budget) {
        this.shard = shard;
        this.loop = loop;
        this.stateFactory = stateFactory;
        this.windowBytes = windowBytes;
        this.window = new EntryWindow<>(
                windowBytes, MAX_WINDOW_STEPS, timed -> timed.step().getSerializedSize());
        this.memoryGuard = new MemoryGuard(this, budget);
        this.versionDemandEndNanos = loop.getNanos();
    }

    public int getShard() {
        return shard;
    }

    public EventLoop getLoop() {
        return loop;
    }

    public long getWindowBytes() {
        return windowBytes;
    }

    public MemoryGuard getMemoryGuard() {
        return memoryGuard;
    }

    public boolean hasOptimizerState() {
        return stateFactory.hasOptimizerState();
    }

    public int getActiveRowLimit() {
        return stateFactory.activeRowLimit();
    }

    /** Returns the latest snapshot, or null unless the copy is complete. */
    public @Nullable ShardReadView getReadView() {
        return readView;
    }

    public boolean isComplete() {
        return readView != null;
    }

    /** Returns whether the copy is complete and stores the first {@code activeRowLimit} rows of each segment. */
    public boolean coversRows(int activeRowLimit) {
        ShardReadView current = readView;
        return current != null && (current.table() == null || current.table().coversRows(activeRowLimit));
    }

    public boolean isUnset() {
        return state == null;
    }

    public ShardState getState() {
        return requireNonNull(state, "The copy is unset");
    }

    /** Returns the dormant rows of the current state; null for a dense or unset copy, and without a disk. Thread-safe. */
    public @Nullable DormantTier getDormantTier() {
        return dormantTier;
    }

    /** Returns whether the copy must be discarded and loaded again, because a file is unreadable. */
    public boolean isDamaged() {
        DormantTier tier = dormantTier;
        return tier != null && tier.isDamaged();
    }

    /** Returns whether the copy should take no further step until its disk has caught up. */
    public boolean isDiskBacklogged() {
        DormantTier tier = dormantTier;
        return tier != null && tier.isBacklogged();
    }

    /** Returns the last step that was added; only its version is set before the first one. */
    public Step getLastStep() {
        return lastStep;
    }

    public long getVersion() {
        return lastStep.getVersion();
    }

    /** Replaces the state by one without segments, whose next step follows {@code version}. */
    public void beginLoading(long version) {
        replaceState(stateFactory.createUnloaded(shard), version);
    }

    /** Replaces the state by that of a new shard. The copy is complete after its first step. */
    public void beginEmpty() {
        replaceState(stateFactory.createEmpty(shard), 0);
    }

    public void discardState() {
        replaceState(null, 0);
    }

    /** Returns the version of the last received step, which is above {@link #getVersion} until that step is applied. */
    public long getReceivedVersion() {
        return window.getEndOffset();
    }

    /** Returns whether the steps that are received but not applied take over half of the window. */
    public boolean hasTooManyPendingSteps() {
        return pendingBytes > windowBytes / 2 || pendingSteps.size() > MAX_WINDOW_STEPS / 2;
    }

    /** Records that a read cannot use this copy, because its minimum version is higher. Thread-safe. */
    public void recordVersionDemand() {
        versionDemandEndNanos = loop.getNanos() + VERSION_DEMAND_DURATION.toNanos();
    }

    /** Returns whether a read has recently needed a later version, so that deferring steps would fail or delay reads. */
    public boolean hasVersionDemand() {
        return versionDemandEndNanos - loop.getNanos() > 0;
    }

    /** Adds the next committed step. It is sent to the followers before it is applied. */
    public void addStep(Step step) {
        receiveStep(step, loop.getNanos());
        applyNextStep();
    }

    /** Sends the next committed step to the followers. Unless the copy is complete, {@link #applyNextStep} must follow at once. */
    public void receiveStep(Step step, long commitNanos) {
        ShardFormat.checkStepVersion(step);
        checkState(
                step.getVersion() == getReceivedVersion() + 1,
                "Out-of-order step: shard=%s, stepVersion=%s, copyVersion=%s",
                shard,
                step.getVersion(),
                getReceivedVersion());
        var timed = new TimedStep(step, commitNanos);
        window.add(timed);
        publisher.publishSteps();
        pendingSteps.add(timed);
        pendingBytes += step.getSerializedSize();
    }

    /** Applies the oldest step that is only received. */
    public void applyNextStep() {
        TimedStep timed = pendingSteps.remove();
        Step step = timed.step();
        pendingBytes -= step.getSerializedSize();
        transfers.forEach(transfer -> transfer.steps.add(timed));
        getState().applyStep(step);
        lastStep = step;
        publishIfComplete();
        digestJobs.removeIf(job -> job.processVersion(getState(), dormantTier, getVersion()));
    }

    /** Exports segments from {@code firstSegment}, up to {@code endSegment} or until the chunk is full. */
    public SegmentChunk exportChunk(int firstSegment, int endSegment, boolean withOptimizer) {
        return exportChunk(firstSegment, endSegment, withOptimizer, ShardTable.ALL_ROWS);
    }

    /** Exports only the first {@code activeRowLimit} rows of each segment. */
    public SegmentChunk exportChunk(int firstSegment, int endSegment, boolean withOptimizer, int activeRowLimit) {
        var chunk =
                SegmentChunk.newBuilder().setFormatVersion(ShardFormat.VERSION).setFirstSegment(firstSegment);
        chunk.setHasUsedDisk(
                getState() instanceof SparseState sparse && sparse.getTable().hasUsedDisk());
        DormantTier tier = activeRowLimit == ShardTable.ALL_ROWS ? dormantTier : null;
        long sizeBytes = 0;
        for (int segment = firstSegment; segment < endSegment && sizeBytes < CHUNK_BYTES; segment++) {
            ByteString bytes = getState().exportSegment(segment, withOptimizer, activeRowLimit);
            chunk.addSegments(bytes);
            sizeBytes += bytes.size();
            if (tier != null) {
                chunk.addAllDormant(tier.getImages().exportImages(segment, withOptimizer));
            }
        }
        if (firstSegment == 0 && withOptimizer && getState() instanceof SparseState sparse) {
            chunk.setDeletions(sparse.getDeletions().toRecord());
        }
        return chunk.build();
    }

    /** Installs segments, whose dormant rows are {@linkplain DormantChunks#stageRows staged}, at their own versions, and returns the oldest of those. */
    public long installSegments(SegmentChunk chunk) {
        ShardState target = getState();
        if (chunk.hasDeletions() && target instanceof SparseState sparse) {
            sparse.addDeletions(chunk.getDeletions());
        }
        if (chunk.getHasUsedDisk() && target instanceof SparseState sparse) {
            sparse.getTable().recordDiskUse();
        }
        DormantTier tier = dormantTier;
        ListMultimap<Integer, DormantImage> images = Multimaps.index(chunk.getDormantList(), DormantImage::getSegment);
        long oldestVersion = Long.MAX_VALUE;
        for (int index = 0; index < chunk.getSegmentsCount(); index++) {
            int segment = chunk.getFirstSegment() + index;
            if (tier != null) {
                tier.getImages().importImages(segment, images.get(segment));
            }
            target.importSegment(chunk.getSegments(index));
            oldestVersion = Math.min(oldestVersion, target.getSegmentVersion(segment));
        }
        return oldestVersion;
    }

    /** Completes with true once a snapshot meets {@code condition}, or with false after {@code timeout}. */
    public CompletableFuture<Boolean> awaitReadView(Predicate<ShardReadView> condition, Duration timeout) {
        var result = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            ShardReadView current = readView;
            if (current != null && condition.test(current)) {
                result.complete(true);
            } else {
                waiters.add(new Waiter(condition, result, loop.schedule(timeout, () -> result.complete(false))));
                if (Integer.bitCount(waiters.size()) == 1) {
                    // Bounds the list while no step arrives, at an amortized constant cost.
                    waiters.removeIf(waiter -> waiter.result().isDone());
                }
            }
        });
        return result;
    }

    /** Completes the pending calls of {@link #awaitReadView} with false, because no further step will arrive. */
    void cancelWaiters() {
        List<Waiter> cancelled = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : cancelled) {
            waiter.timer().cancel();
            waiter.result().complete(false);
        }
    }

    /** Starts collecting steps for a chunk that is about to be requested. The request's timeout bounds their size. */
    public Transfer beginTransfer() {
        transfers.add(new Transfer());
        return transfers.getLast();
    }

    public StepPublisher getPublisher() {
        return publisher;
    }

    /** Returns whether a digest has started and needs further versions to finish. */
    public boolean isComputingDigest() {
        return digestJobs.stream().anyMatch(DigestJob::isRunning);
    }

    public EntryWindow<TimedStep> getWindow() {
        return window;
    }

    void addDigestJob(DigestJob job) {
        digestJobs.removeIf(DigestJob::isDone);
        digestJobs.add(job);
    }

    private void replaceState(@Nullable ShardState newState, long version) {
        readView = null;
        if (state != null) {
            state.close();
        }
        state = newState;
        dormantTier = newState instanceof SparseState sparse ? sparse.getTable().getDormantTier() : null;
        lastStep = Step.newBuilder().setVersion(version).build();
        transfers.clear();
        pendingSteps.clear();
        pendingBytes = 0;
        window.reset(version);
        publisher.publishSteps();
        digestJobs.forEach(job -> job.fail("the copy was discarded"));
        digestJobs.clear();
    }

    private void publishIfComplete() {
        ShardState current = getState();
        long version = getVersion();
        boolean hasWatermarks = lastStep.getWatermarksCount() > 0;
        if (readView == null
                && !(hasWatermarks && current.getMinVersion() == version && current.getMaxVersion() == version)) {
            return;
        }
        DormantTier tier = dormantTier;
        if (readView == null && tier != null) {
            tier.getImages().deleteSpareFiles();
        }
        var watermarks = new long[lastStep.getWatermarksCount()];
        Arrays.setAll(watermarks, lastStep::getWatermarks);
        var published = new ShardReadView(
                version,
                watermarks,
                lastStep.getDeferredOffsetsCount() == 0 ? watermarks : LogPosition.readTokenOffsets(lastStep),
                loop.getNanos(),
                current.getRowCount(),
                hasOptimizerState() ? current.listEventCounts() : List.of(),
                current instanceof SparseState sparse ? sparse.getTable() : null,
                current instanceof DenseState dense ? dense.getNetwork() : null,
                current instanceof DenseState dense ? dense.getEncodedNetwork() : ByteString.EMPTY,
                lastStep.getOperationState().hasIncompleteRestore(),
                lastStep.getOperationState().getUndoneRangesList());
        readView = published;
        notifyWaiters();
    }

    /** Tests the conditions of {@link #awaitReadView} again, which may also depend on {@link #getReceivedVersion}. */
    public void notifyWaiters() {
        ShardReadView published = readView;
        if (published == null) {
            return;
        }
        waiters.removeIf(waiter -> {
            if (waiter.condition().test(published)) {
                waiter.timer().cancel();
                waiter.result().complete(true);
            }
            return waiter.result().isDone();
        });
    }
}
