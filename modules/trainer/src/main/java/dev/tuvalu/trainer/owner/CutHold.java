package dev.tuvalu.trainer.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.trainer.proto.AlignRequest;
import dev.tuvalu.trainer.proto.AlignResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One owner's part in the cuts of {@link CutCoordinator}. Confined to the owner's scope.
 *
 * <ul>
 *   <li>Free to held: a hold request. The inbox is limited to its current positions.
 *   <li>Held to aligning: the target arrives, and becomes the limit. A shard with a backlog responds with {@code OVERLOADED} after
 *       a while, and continues to align while the coordinator repeats the request.
 *   <li>Aligning to free: a step is built at the target. The coordinator gets its response when that step commits.
 *   <li>Held or aligning to free: a release, or a timeout, which fails the cut.
 * </ul>
 */
final class CutHold {
    /** The longest wait for the coordinator or a worker. A cut delays a push by at most twice this time and one step. */
    static final Duration TIMEOUT = Duration.ofMillis(400);

    /** The longest alignment after the coordinator's latest request, for a shard that waits for nothing but its own steps. */
    static final Duration MAX_ALIGNMENT_TIME = Duration.ofSeconds(4);

    private static final Duration MAX_RESPONSE_DELAY = Duration.ofSeconds(3);

    private record Alignment(long cutId, CompletableFuture<AlignResponse> result) {}

    private final EventLoop scope;
    private final GradientInbox inbox;
    private final BooleanSupplier isBuilderBusy;
    private final Runnable onLimitChange;
    private long alignmentDeadlineNanos;
    private OptionalLong cutId = OptionalLong.empty();
    private EventLoop.Timer timer = () -> {};
    private @Nullable CompletableFuture<AlignResponse> alignment;

    /** Outlasts the hold, which can end between two requests of the coordinator. */
    private @Nullable Alignment latestAlignment;

    /** The response that waits for the step in flight. */
    private @Nullable CompletableFuture<AlignResponse> uncommittedAlignment;

    /** {@code isBuilderBusy} returns whether the next step could take no push even without the hold. */
    CutHold(EventLoop scope, GradientInbox inbox, BooleanSupplier isBuilderBusy, Runnable onLimitChange) {
        this.isBuilderBusy = isBuilderBusy;
        this.scope = scope;
        this.inbox = inbox;
        this.onLimitChange = onLimitChange;
    }

    CompletableFuture<AlignResponse> handleRequest(AlignRequest request, Step lastStep) {
        boolean isCurrent = cutId.equals(OptionalLong.of(request.getCutId()));
        return switch (request.getPhase()) {
            case HOLD ->
                cutId.isEmpty()
                        ? beginHold(request.getCutId())
                        : failedFuture(createError("another cut is in progress"));
            case ALIGN -> {
                if (isCurrent && alignment == null) {
                    latestAlignment =
                            new Alignment(request.getCutId(), beginAlignment(request.getTargetPositionsList()));
                }
                yield latestAlignment != null && latestAlignment.cutId() == request.getCutId()
                        ? awaitAlignment(latestAlignment.result())
                        : failedFuture(createError("the hold has timed out"));
            }
            case RELEASE -> {
                if (isCurrent) {
                    abandonCut();
                }
                yield completedFuture(AlignResponse.getDefaultInstance());
            }
            case PROBE, UNRECOGNIZED -> completedFuture(describeStep(lastStep));
        };
    }

    /** Returns whether the next step completes a cut, and must be built even if it is empty. */
    boolean isStepDue() {
        return alignment != null && inbox.hasReachedLimit();
    }

    /** Must be called after a step is built, and before further pushes are drained. */
    void recordBuiltStep() {
        if (isStepDue()) {
            uncommittedAlignment = alignment;
            endHold();
        }
    }

    void recordCommit(Step step) {
        if (uncommittedAlignment != null) {
            uncommittedAlignment.complete(describeStep(step));
            uncommittedAlignment = null;
        }
    }

    void stop() {
        Stream.of(alignment, uncommittedAlignment)
                .filter(Objects::nonNull)
                .forEach(result -> result.completeExceptionally(createError("the ownership has ended")));
    }

    private CompletableFuture<AlignResponse> beginHold(long id) {
        cutId = OptionalLong.of(id);
        List<LogPosition> positions = inbox.getDrainedPositions();
        inbox.setLimit(positions);
        startTimer();
        return completedFuture(AlignResponse.newBuilder()
                .addAllPositions(Lists.transform(positions, LogPosition::encodePosition))
                .build());
    }

    private CompletableFuture<AlignResponse> beginAlignment(List<Long> targetPositions) {
        var result = new CompletableFuture<AlignResponse>();
        alignment = result;
        inbox.setLimit(targetPositions.stream().map(LogPosition::decodePosition).toList());
        onLimitChange.run();
        startTimer();
        return result;
    }

    private CompletableFuture<AlignResponse> awaitAlignment(CompletableFuture<AlignResponse> result) {
        alignmentDeadlineNanos = scope.getNanos() + MAX_ALIGNMENT_TIME.toNanos();
        CompletableFuture<AlignResponse> response = result.copy();
        scope.schedule(
                MAX_RESPONSE_DELAY,
                () -> response.completeExceptionally(
                        new TuvaluException(ErrorCode.OVERLOADED, "A shard's owner has not reached the cut yet")));
        return response;
    }

    private void startTimer() {
        List<LogPosition> positions = inbox.getDrainedPositions();
        timer.cancel();
        timer = scope.schedule(TIMEOUT, () -> {
            boolean waitsForOwnSteps = isStepDue()
                    || isBuilderBusy.getAsBoolean()
                    || !inbox.getDrainedPositions().equals(positions);
            if (alignment != null && waitsForOwnSteps && scope.getNanos() - alignmentDeadlineNanos < 0) {
                startTimer();
            } else {
                abandonCut();
            }
        });
    }

    private void abandonCut() {
        if (alignment != null) {
            alignment.completeExceptionally(createError("it lacks the pushes of a worker, or its steps are too slow"));
        }
        endHold();
        onLimitChange.run();
    }

    private void endHold() {
        timer.cancel();
        cutId = OptionalLong.empty();
        alignment = null;
        inbox.setLimit(List.of());
    }

    private static AlignResponse describeStep(Step step) {
        return AlignResponse.newBuilder()
                .setVersion(step.getVersion())
                .addAllPositions(Lists.transform(
                        LogPosition.readWatermarks(step, step.getWatermarksCount()), LogPosition::encodePosition))
                .build();
    }

    private static TuvaluException createError(String reason) {
        return new TuvaluException(ErrorCode.UNAVAILABLE, "A shard's owner cannot align with the others: " + reason);
    }
}
