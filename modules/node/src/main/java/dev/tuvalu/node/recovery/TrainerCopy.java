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

/** A complete copy of a shard in a running trainer's memory, which may have what the storage nodes have lost. */
record TrainerCopy(RecoveryContext context, Member trainer, int shard, Step lastStep) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration OVERLOAD_DELAY = Duration.ofMillis(100);

    /** Returns the copy with the highest version among the trainers that respond. */
    static Optional<TrainerCopy> findNewestCopy(RecoveryContext context, List<Member> trainers, int shard)
            throws Exception {
        List<TrainerCopy> copies = new ArrayList<>();
        for (Member trainer : trainers) {
            try {
                Step lastStep = context.runOnLoop(() -> context.node()
                        .transport()
                        .call(trainer.getAddress(), ShardMethods.GET_LAST_STEP, Int32Value.of(shard), CALL_TIMEOUT));
                copies.add(new TrainerCopy(context, trainer, shard, lastStep));
            } catch (TuvaluException _) {
                // The trainer is down, or its copy is incomplete.
            }
        }
        return copies.stream().max(Comparator.comparingLong(TrainerCopy::getVersion));
    }

    long getVersion() {
        return lastStep.getVersion();
    }

    /** Returns a non-empty prefix of the segments in {@code [firstSegment, endSegment)}. */
    SegmentChunk fetchSegments(int firstSegment, int endSegment) throws Exception {
        var request = FetchSegmentsRequest.newBuilder()
                .setShard(shard)
                .setFirstSegment(firstSegment)
                .setEndSegment(endSegment)
                .setMaxSegments(endSegment - firstSegment)
                .setWithOptimizer(true)
                .setReceiver(context.node().name())
                .build();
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
