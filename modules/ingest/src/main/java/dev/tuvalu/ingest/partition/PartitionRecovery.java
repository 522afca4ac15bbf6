package dev.tuvalu.ingest.partition;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.ingest.deduplication.FingerprintCheckpointCodec;
import dev.tuvalu.ingest.deduplication.FingerprintSet;
import dev.tuvalu.ingest.proto.EventPosition;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.log.CheckpointReader;
import dev.tuvalu.log.EntryWindow;
import dev.tuvalu.log.LogWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One attempt to become a partition's leader. It takes over the event log, and replays the events from exactly the
 * offset of a standby's state, or else of the fingerprint checkpoint, which it loads meanwhile.
 * If the log does not contain that offset, another
 * leader has acted in between, and the attempt fails: skipping an entry would forget its batches.
 */
final class PartitionRecovery {
    private static final int READ_BYTES = 4 << 20;

    /** The clock leaves room for the seconds of restored fingerprints, which are older than the partition. */
    private static final PartitionHeader INITIAL_HEADER = PartitionHeader.newBuilder()
            .setClockMillis(Duration.ofDays(1).toMillis())
            .setExhaustiveSources(true)
            .build();

    record Result(LogWriter writer, CommittedState state, long checkpointOffset) {}

    private final PartitionContext context;
    private final EntryWindow<ByteString> window;
    private final Runnable onProgress;
    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private final CompletableFuture<LogWriter> takeover;

    private PartitionRecovery(
            PartitionContext context, long epoch, EntryWindow<ByteString> window, Runnable onProgress) {
        this.context = context;
        this.window = window;
        this.onProgress = onProgress;
        this.takeover = context.eventLog().takeOver(epoch, EventEntryCodec.encodeEntry(List.of()));
    }

    /**
     * Starts an attempt, which the caller can end by completing the returned future on the partition's loop.
     *
     * @param onProgress runs after each successful storage operation
     */
    static CompletableFuture<Result> recoverPartition(
            PartitionContext context,
            long epoch,
            EventServer eventServer,
            Optional<CommittedState> standbyState,
            Runnable onProgress) {
        EntryWindow<ByteString> window = eventServer.getWindow();
        var recovery = new PartitionRecovery(context, epoch, window, onProgress);
        recovery.continueAfter(recovery.takeover, writer -> eventServer.recordTakeover(writer.getNextOffset()));
        standbyState.ifPresentOrElse(recovery::continueStandbyState, recovery::loadCheckpoint);
        return recovery.result;
    }

    private void continueStandbyState(CommittedState state) {
        continueAfter(takeover, writer -> {
            long minOffset =
                    Math.max(writer.getStartOffset(), writer.getNextOffset() - CommittedState.MAX_STANDBY_LAG_ENTRIES);
            if (state.getEndOffset() < minOffset || state.getEndOffset() > writer.getNextOffset()) {
                loadCheckpoint();
            } else {
                window.reset(state.getEndOffset());
                // The log is never truncated beyond the checkpoint.
                replayEvents(new Result(writer, state, writer.getStartOffset()), List.of());
            }
        });
    }

    private void loadCheckpoint() {
        continueAfter(
                context.checkpoints().readLatest(),
                checkpoint -> checkpoint.ifPresentOrElse(
                        this::loadHeader,
                        () -> awaitTakeover(CommittedState.restoreHeader(context, INITIAL_HEADER, window))));
    }

    private void loadHeader(CheckpointReader reader) {
        if (!reader.hasNextChunk()) {
            // The checkpoint was lost, and only its offset was replaced.
            var header = PartitionHeader.newBuilder()
                    .addPositions(EventPosition.newBuilder().setOffset(reader.getOldestVersion()));
            awaitTakeover(CommittedState.restoreHeader(context, header.build(), window));
            return;
        }
        continueAfter(
                reader.readNextChunk(),
                chunk -> loadSegments(
                        reader,
                        CommittedState.restoreHeader(context, FingerprintCheckpointCodec.decodeHeader(chunk), window),
                        0));
    }

    private void loadSegments(CheckpointReader reader, CommittedState state, int firstSegment) {
        if (firstSegment == FingerprintSet.SEGMENT_COUNT) {
            awaitTakeover(state);
            return;
        }
        continueAfter(reader.readNextChunk(), chunk -> {
            int segment = firstSegment;
            for (ByteString records : FingerprintCheckpointCodec.decodeSegments(chunk)) {
                state.fingerprints().getSet().loadSegment(segment++, records);
            }
            loadSegments(reader, state, segment);
        });
    }

    private void awaitTakeover(CommittedState state) {
        continueAfter(takeover, writer -> {
            long checkpointOffset = state.getEndOffset();
            if (checkpointOffset < writer.getStartOffset() || checkpointOffset > writer.getNextOffset()) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "The event log does not contain checkpointOffset=%d: startOffset=%d, endOffset=%d. %s"
                                .formatted(
                                        checkpointOffset,
                                        writer.getStartOffset(),
                                        writer.getNextOffset(),
                                        LedgerStore.RECOVERY_ADVICE));
            }
            replayEvents(new Result(writer, state, checkpointOffset), List.of());
        });
    }

    /** Applies {@code entries} while the following ones are being read. */
    private void replayEvents(Result recovered, List<ByteString> entries) {
        long nextOffset = recovered.state().getEndOffset() + entries.size();
        long endOffset = recovered.writer().getNextOffset();
        if (nextOffset < endOffset) {
            continueAfter(
                    context.eventLog().readEntries(nextOffset, endOffset, READ_BYTES),
                    nextEntries -> replayEvents(recovered, nextEntries));
        }
        for (ByteString entry : entries) {
            recovered.state().applyEntry(entry, EventEntryCodec.decodeEntry(entry));
        }
        if (nextOffset == endOffset) {
            result.complete(recovered);
        }
    }

    private <T> void continueAfter(CompletableFuture<T> operation, Consumer<T> nextStep) {
        Consumer<T> onSuccess = value -> {
            if (result.isDone()) {
                return;
            }
            onProgress.run();
            try {
                nextStep.accept(value);
            } catch (TuvaluException error) {
                result.completeExceptionally(error);
            }
        };
        context.loop().onComplete(operation, onSuccess, result::completeExceptionally);
    }
}
