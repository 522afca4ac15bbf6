package dev.tuvalu.simulation.history;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.proto.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every step that one delta log has committed, truncated ones included. */
public final class ShardHistory {
    private final int shard;
    private final OperationHistory operations;
    private final List<long[]> watermarksByVersion = new ArrayList<>();
    private final Map<Long, long[]> deferredOffsetsByVersion = new HashMap<>();
    private final Timeline heads = new Timeline();
    private final NavigableMap<Long, Step> denseSteps = new TreeMap<>();

    /** Null for the dense shard. */
    private final @Nullable RowHistory rows;

    private final List<List<LogPosition>> positionsByVersion = new ArrayList<>();
    private final Map<Fingerprint, CommittedBatch> unloggedOperations = new HashMap<>();
    private OperationState lastState = OperationState.getDefaultInstance();
    private long lastWriterId;

    ShardHistory(int shard, Schema schema, @Nullable RowHistory rows) {
        int partitionCount = schema.partitionCount();
        this.operations = new OperationHistory(schema, shard);
        this.shard = shard;
        this.rows = rows;
        positionsByVersion.add(LogPosition.readWatermarks(Step.getDefaultInstance(), partitionCount));
        watermarksByVersion.add(new long[partitionCount]);
    }

    public long getHead() {
        return watermarksByVersion.size() - 1L;
    }

    public long getHeadBefore(long nanos) {
        return heads.getMaxBefore(nanos);
    }

    public boolean isTokenCovered(Token token, long version) {
        return token.isCoveredBy(watermarksByVersion.get((int) version));
    }

    /** Returns whether the step of {@code version} has trained or deferred every event of {@code token}. */
    public boolean isTokenCoveredOrDeferred(Token token, long version) {
        return token.isCoveredBy(
                deferredOffsetsByVersion.getOrDefault(version, watermarksByVersion.get((int) version)));
    }

    public List<LogPosition> getWatermarks(long version) {
        return positionsByVersion.get((int) version);
    }

    /** Records an operation that is sent to the shard's owner, and returns it unless it is a repetition. */
    public Optional<CommittedBatch> addUnloggedOperation(Schema schema, RowOperation operation) {
        var batch = new CommittedBatch(
                identifyOperation(operation.getRestoreId(), operation.getRestoreSequence()),
                -1,
                0,
                StoredBatch.getDefaultInstance(),
                new EventBatch(schema),
                operation);
        return unloggedOperations.putIfAbsent(batch.fingerprint(), batch) == null
                ? Optional.of(batch)
                : Optional.empty();
    }

    /** Returns the present rows of a sparse shard in {@code range}. */
    public Map<RowKey, RowValue> getRows(KeyRange range, long version) {
        return requireNonNull(rows).getRows(range, version);
    }

    /** Returns the demotions of the user whose key, in a sparse shard, has {@code userHash}. */
    public long[] getDemotions(long userHash, long version) {
        return requireNonNull(rows).getDemotions(userHash, version);
    }

    RowValue getRow(RowKey key, long version) {
        return requireNonNull(rows).getRow(key, version);
    }

    /** Returns the last step up to {@code version} that carries the dense network. */
    Step getDenseStep(long version) {
        return requireNonNull(denseSteps.floorEntry(version)).getValue();
    }

    CommittedStep addStep(Step step, long writerId, EventHistory events, long nanos) {
        verify(
                step.getVersion() == getHead() + 1,
                "The delta log has forked or skipped a version: shard=%s, stepVersion=%s, head=%s",
                shard,
                step.getVersion(),
                getHead());
        List<LogPosition> watermarks = LogPosition.readWatermarks(step, step.getWatermarksCount());
        List<CommittedBatch> batches = Stream.concat(
                        events.listBatches(positionsByVersion.getLast(), watermarks).stream(),
                        findUnloggedOperation(step).stream())
                .map(operations::addBatch)
                .toList();
        positionsByVersion.add(watermarks);
        checkDeferredOffsets(step, writerId, watermarks, events);
        lastWriterId = writerId;
        lastState = step.getOperationState();
        watermarksByVersion.add(Longs.toArray(step.getWatermarksList()));
        verify(
                step.getOperationState().hasIncompleteRestore() == operations.hasIncompleteRestore(),
                "Wrong restore state: shard=%s, version=%s, expected hasIncompleteRestore=%s",
                shard,
                step.getVersion(),
                operations.hasIncompleteRestore());
        heads.recordValue(nanos, step.getVersion());
        if (rows == null && !step.getRows().isEmpty()) {
            denseSteps.put(step.getVersion(), step);
        }
        return new CommittedStep(
                shard,
                step.getVersion(),
                batches,
                rows == null ? List.of() : rows.applyStep(step, batches),
                step.getOperationState(),
                step.getClockMillis());
    }

    private void checkDeferredOffsets(Step step, long writerId, List<LogPosition> lastWatermarks, EventHistory events) {
        long[] offsets = LogPosition.readTokenOffsets(step);
        long[] previousOffsets = deferredOffsetsByVersion.get(step.getVersion() - 1);
        // A new owner's first step defers nothing.
        verify(
                previousOffsets == null
                        || (writerId != lastWriterId && step.getDeferredOffsetsCount() == 0)
                        || Token.ofOffsets(previousOffsets).isCoveredBy(offsets),
                "The deferred offsets have fallen: version=%s",
                step.getVersion());
        if (step.getDeferredOffsetsCount() > 0) {
            List<LogPosition> ends = IntStream.range(0, offsets.length)
                    .mapToObj(partition ->
                            Comparators.max(lastWatermarks.get(partition), LogPosition.fromOffset(offsets[partition])))
                    .toList();
            verify(
                    rows == null
                            && events.listBatches(lastWatermarks, ends).stream()
                                    .noneMatch(batch -> batch.operation().hasDenseModel()
                                            || batch.operation().getRestorePhaseValue() != 0),
                    "A step defers rows, a restored network or a phase of a restore: shard=%s, version=%s",
                    shard,
                    step.getVersion());
            deferredOffsetsByVersion.put(step.getVersion(), offsets);
        }
    }

    /** Returns the operation whose sequence number {@code step} has added. */
    private Optional<CommittedBatch> findUnloggedOperation(Step step) {
        OperationState state = step.getOperationState();
        long lastSequence = state.getRestoreId() == lastState.getRestoreId() ? lastState.getRestoreSequence() : 0;
        if (state.getRestoreSequence() == 0 || state.getRestoreSequence() == lastSequence) {
            return Optional.empty();
        }
        verify(
                state.getRestoreSequence() == lastSequence + 1,
                "restore_sequence went from %s to %s: shard=%s",
                lastSequence,
                state.getRestoreSequence(),
                shard);
        return Optional.of(requireNonNull(
                unloggedOperations.get(identifyOperation(state.getRestoreId(), state.getRestoreSequence()))));
    }

    private Fingerprint identifyOperation(long restoreId, long sequence) {
        return new Fingerprint(restoreId, sequence << Short.SIZE | shard);
    }
}
