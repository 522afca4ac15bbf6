package dev.tuvalu.node.recovery;

import com.google.protobuf.Int32Value;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.FetchSegmentsRequest;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** One version of a shard in the memory of the running {@code trainers}, which may have what the storage nodes have lost. */
record TrainerCopy(RecoveryContext context, List<Member> trainers, int shard, Step lastStep) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration OVERLOAD_DELAY = Duration.ofMillis(100);

    interface ChunkFetcher {
        SegmentChunk fetchChunk(Member trainer) throws Exception;
    }

    /** Returns the copy with the highest version among the trainers that respond. */
    static Optional<TrainerCopy> findNewestCopy(RecoveryContext context, CopyHolders trainers, int shard)
            throws Exception {
        List<TrainerCopy> copies = trainers.readCopies(trainer -> {
            Step lastStep = context.runOnLoop(() -> context.node()
                    .transport()
                    .call(trainer.getAddress(), ShardMethods.GET_LAST_STEP, Int32Value.of(shard), CALL_TIMEOUT));
            return new TrainerCopy(context, List.of(trainer), shard, lastStep);
        });
        return copies.stream()
                .max(Comparator.comparingLong(TrainerCopy::getVersion))
                .map(newest -> {
                    List<Member> holders = copies.stream()
                            .filter(copy -> copy.getVersion() == newest.getVersion())
                            .flatMap(copy -> copy.trainers().stream())
                            .toList();
                    return new TrainerCopy(context, holders, shard, newest.lastStep());
                });
    }

    long getVersion() {
        return lastStep.getVersion();
    }

    /** Returns a non-empty prefix of the segments in {@code [firstSegment, endSegment)}. */
    SegmentChunk fetchSegments(int firstSegment, int endSegment) throws Exception {
        return fetchPrefix(
                trainers,
                endSegment - firstSegment,
                segmentCount -> trainer -> fetchChunk(
                        trainer,
                        FetchSegmentsRequest.newBuilder()
                                .setShard(shard)
                                .setFirstSegment(firstSegment)
                                .setEndSegment(firstSegment + segmentCount)
                                .setMaxSegments(segmentCount)
                                .setWithOptimizer(true)
                                .setReceiver(context.node().name())
                                .build()));
    }

    /** Requests one segment if no trainer can send several, because each may have another corrupt one among them. */
    static SegmentChunk fetchPrefix(List<Member> trainers, int segmentCount, IntFunction<ChunkFetcher> createFetcher)
            throws Exception {
        try {
            return fetchFromAnyTrainer(trainers, createFetcher.apply(segmentCount));
        } catch (TuvaluException _) {
            return fetchFromAnyTrainer(trainers, createFetcher.apply(1));
        }
    }

    /** Tries {@code trainers} in order, because each can have corrupt dormant files. */
    static SegmentChunk fetchFromAnyTrainer(List<Member> trainers, ChunkFetcher fetcher) throws Exception {
        List<String> errors = new ArrayList<>();
        for (Member trainer : trainers) {
            try {
                return fetcher.fetchChunk(trainer);
            } catch (TuvaluException e) {
                errors.add(trainer.getName() + ": " + e.getMessage());
            }
        }
        throw new TuvaluException(ErrorCode.UNAVAILABLE, String.join("; ", errors));
    }

    private SegmentChunk fetchChunk(Member trainer, FetchSegmentsRequest request) throws Exception {
        while (true) {
            try {
                return context.runOnLoop(() -> context.node()
                        .transport()
                        .call(trainer.getAddress(), ShardMethods.FETCH_SEGMENTS, request, CALL_TIMEOUT));
            } catch (TuvaluException e) {
                if (e.getCode() != ErrorCode.OVERLOADED) {
                    throw e;
                }
                Thread.sleep(OVERLOAD_DELAY);
            }
        }
    }
}
