package dev.tuvalu.trainer.owner;

import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.WriterState;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.log.LogWriter;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.trainer.TrainerContext;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One assignment of a shard to this trainer, for one epoch.
 *
 * <p>A complete copy takes the log over, replays the steps that it lacks and starts a {@link ShardOwner}. Any other
 * copy first seals the log, so that replicas can prove their lag meanwhile, and restores itself from the checkpoint.
 * After a failure the sequence starts again. Confined to the copy's loop, except for the state queries.
 */
public final class Ownership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Ownership.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(25);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(400);

    private final TrainerContext context;
    private final ShardCopy copy;
    private final DeltaLog deltaLog;
    private final long epoch;
    private final Scope scope;
    private final Backoff retryDelays;
    private final ShardRestorer restorer;
    private @Nullable LogWriter writer;

    private volatile boolean active;
    private volatile String latestError = "";
    private volatile OptionalLong failingSinceNanos = OptionalLong.empty();

    public Ownership(TrainerContext context, ShardCopy copy, long epoch) {
        this.context = context;
        this.copy = copy;
        this.deltaLog = new DeltaLog(context.node(), context.storage(), copy.getShard(), copy.getLoop());
        this.epoch = epoch;
        this.scope = new Scope(copy.getLoop());
        this.retryDelays = new Backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY, scope.getRandom());
        this.restorer =
                new ShardRestorer(context, copy, deltaLog.getLog(), scope, this::handleFailure, this::awaitMemory);
    }

    DeltaLog getDeltaLog() {
        return deltaLog;
    }

    long getEpoch() {
        return epoch;
    }

    public boolean isActive() {
        return active;
    }

    public WriterState describeWriter() {
        return WriterState.newBuilder()
                .setIndex(copy.getShard())
                .setActive(active)
                .setError(latestError)
                .build();
    }

    public boolean isWaitingForDisk() {
        ShardOwner owner = deltaLog.getOwner();
        return owner != null && owner.isWaitingForDisk();
    }

    /** Returns the time since the first of the current run of failures, or 0. */
    public long getFailingMillis() {
        OptionalLong since = failingSinceNanos;
        return since.isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(copy.getLoop().getNanos() - since.getAsLong());
    }

    void start() {
        if (copy.isComplete() && !copy.isDamaged()) {
            takeOverLog();
        } else {
            restorer.awaitResult(deltaLog.getLog().seal(epoch), head -> {
                // While the log is lost or locked, a repair needs the intact segments of a damaged copy.
                if (copy.isDamaged()) {
                    copy.discardState();
                }
                failingSinceNanos = OptionalLong.empty();
                restorer.restoreCopy(head, this::takeOverLog);
            });
        }
    }

    /** Stops for good. A copy that is still being restored is discarded. */
    void stop() {
        scope.cancel();
        stopWriting();
        if (!copy.isComplete()) {
            copy.discardState();
        }
    }

    private void takeOverLog() {
        restorer.awaitResult(deltaLog.getLog().takeOver(epoch), newWriter -> {
            writer = newWriter;
            restorer.replaySteps(newWriter.getNextOffset(), () -> startOwner(newWriter));
        });
    }

    private void startOwner(LogWriter logWriter) {
        if (copy.getVersion() > logWriter.getNextOffset() || (!copy.isComplete() && copy.getVersion() > 0)) {
            handleFailure(new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "The delta log of shard %d ends at version %d, before its checkpoint or this node's copy. %s"
                            .formatted(copy.getShard(), logWriter.getNextOffset(), LedgerStore.RECOVERY_ADVICE)));
            return;
        }
        LOGGER.info("Owning shard {}: epoch={}, version={}", copy.getShard(), epoch, copy.getVersion());
        copy.getPublisher().setRelayPath(List.of());
        var owner = new ShardOwner(context, copy, logWriter, this::handleFailure);
        deltaLog.setOwner(owner);
        copy.getLoop().onComplete(owner.readHead(), head -> markActive(owner), error -> {});
        owner.start();
    }

    private void markActive(ShardOwner owner) {
        if (owner.equals(deltaLog.getOwner())) {
            active = true;
            latestError = "";
            failingSinceNanos = OptionalLong.empty();
            retryDelays.reset();
        }
    }

    private void stopWriting() {
        active = false;
        ShardOwner owner = deltaLog.getOwner();
        if (owner != null) {
            owner.stop();
            deltaLog.setOwner(null);
        }
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }

    private void awaitMemory() {
        stopWriting();
        copy.getMemoryGuard().waitForMemory(scope, this::start);
    }

    private void handleFailure(Throwable error) {
        latestError = String.valueOf(error.getMessage());
        stopWriting();
        if (failingSinceNanos.isEmpty()) {
            LOGGER.warn("Cannot write shard {}; retrying: epoch={}: {}", copy.getShard(), epoch, error.getMessage());
            failingSinceNanos = OptionalLong.of(copy.getLoop().getNanos());
        }
        scope.schedule(retryDelays.nextDelay(), this::start);
    }
}
