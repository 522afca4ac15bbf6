package dev.tuvalu.shard;

import static dev.tuvalu.core.storage.StoredMessages.checkVersion;
import static dev.tuvalu.core.storage.StoredMessages.parseMessage;

import com.google.protobuf.ByteString;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;

/** Parses the stored messages of {@code shard.proto} and checks their format version. */
public final class ShardFormat {
    public static final int VERSION = 4;

    private ShardFormat() {}

    public static Step parseStep(ByteString entry) {
        Step step = parseMessage("step", Step.parser(), entry);
        checkStepVersion(step);
        return step;
    }

    public static SegmentChunk parseChunk(ByteString bytes) {
        SegmentChunk chunk = parseMessage("checkpoint chunk", SegmentChunk.parser(), bytes);
        checkVersion("checkpoint chunk", chunk.getFormatVersion(), 1, VERSION);
        return chunk;
    }

    /** Returns the step in the form that a follower with or without optimizer state receives. */
    public static Step selectColumns(Step step, boolean withOptimizer) {
        if (withOptimizer || (step.getOptimizer().isEmpty() && !step.hasDeletions() && !step.hasSkips())) {
            return step;
        }
        Step.Builder selected =
                step.toBuilder().clearOptimizer().clearDeletions().clearSkips();
        if (!step.getSkips().getDemotions().isEmpty()) {
            selected.getSkipsBuilder().setDemotions(step.getSkips().getDemotions());
        }
        return selected.build();
    }

    static void checkStepVersion(Step step) {
        checkVersion("step", step.getFormatVersion(), 1, VERSION);
    }
}
