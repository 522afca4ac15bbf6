package dev.tuvalu.snapshot.rollback;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.CheckpointPart;
import dev.tuvalu.api.v1.CheckpointRequest;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.log.ChunkFragments;
import dev.tuvalu.shard.DenseState;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.proto.Step;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads the retained steps and checkpoints of one shard. */
record RetainedShard(ClusterHistory cluster, int shard) {
    /** The chunks of the latest checkpoint without a segment above a version, or one of its attachments. */
    final class CheckpointCursor {
        private final CheckpointRequest.Builder request;
        private final long oldestVersion;
        private final Deque<ByteString> fragments = new ArrayDeque<>();

        private CheckpointCursor(long maxVersion, long attachmentKey) {
            request = CheckpointRequest.newBuilder()
                    .setShard(shard)
                    .setMaxVersion(maxVersion)
                    .setAttachmentKey(attachmentKey);
            CheckpointPart first = cluster.readCheckpoint(request.build());
            request.setMaxVersion(first.getNewestVersion());
            oldestVersion = first.getOldestVersion();
            addFragments(first);
        }

        long getOldestVersion() {
            return oldestVersion;
        }

        /** Returns nothing at the end. Throws {@code DATA_LOSS} if the cluster has deleted the checkpoint meanwhile. */
        Optional<ByteString> readChunk() {
            ByteString chunk = ByteString.EMPTY;
            while (!fragments.isEmpty() || addFragments(cluster.readCheckpoint(request.build()))) {
                ByteString fragment = fragments.remove();
                chunk = chunk.concat(ChunkFragments.getPayload(fragment));
                if (ChunkFragments.isLast(fragment)) {
                    return Optional.of(chunk);
                }
            }
            return Optional.empty();
        }

        ByteString readAttachment(long key) {
            var attachment = new CheckpointCursor(request.getMaxVersion(), key);
            checkUnchanged(attachment.oldestVersion);
            return attachment.readChunk().orElseThrow();
        }

        private boolean addFragments(CheckpointPart part) {
            checkUnchanged(part.getOldestVersion());
            request.setFirstFragment(request.getFirstFragment() + part.getFragmentsCount());
            return fragments.addAll(part.getFragmentsList());
        }

        private void checkUnchanged(long readOldestVersion) {
            if (readOldestVersion != oldestVersion) {
                throw new TuvaluException(
                        ErrorCode.DATA_LOSS,
                        "Shard %d has replaced the checkpoint that was being read".formatted(shard));
            }
        }
    }

    CheckpointCursor openCheckpoint(long maxVersion) {
        return new CheckpointCursor(maxVersion, 0);
    }

    /** Returns at least one step. */
    List<ByteString> readSteps(long afterVersion, int maxBytes) {
        return cluster.readSteps(SnapshotStepsRequest.newBuilder()
                        .setShard(shard)
                        .setAfterVersion(afterVersion)
                        .setMaxBytes(maxBytes)
                        .build())
                .getStepsList();
    }

    Step readStep(long version) {
        return ShardFormat.parseStep(readSteps(version - 1, 1).getFirst());
    }

    /** Returns the last step up to {@code headVersion} that reflects no entry at or above {@code endOffsets}. */
    Step findLastStep(long[] endOffsets, long headVersion) {
        return readStep(Math.max(
                1,
                BinarySearch.findFirst(1, headVersion + 1, version -> {
                            List<LogPosition> watermarks =
                                    LogPosition.readWatermarks(readStep(version), endOffsets.length);
                            return IntStream.range(0, endOffsets.length)
                                    .anyMatch(partition -> watermarks
                                            .get(partition)
                                            .isAfter(LogPosition.fromOffset(endOffsets[partition])));
                        })
                        - 1));
    }

    /** Returns the dense shard's model at {@code version}. A step has the whole network, so this searches backwards. */
    DenseModel readDenseModel(long version) {
        CheckpointCursor checkpoint = openCheckpoint(version);
        Optional<DenseModel> stored = checkpoint
                .readChunk()
                .map(chunk ->
                        DenseState.createModel(ShardFormat.parseChunk(chunk).getSegments(0)));
        for (long endVersion = version; endVersion > checkpoint.getOldestVersion(); ) {
            long afterVersion = Math.max(checkpoint.getOldestVersion(), 2 * endVersion - version - 1);
            Optional<Step> step = findLastNetwork(afterVersion, endVersion);
            if (step.isPresent()) {
                return DenseState.createModel(step.get().getRows(), step.get().getOptimizer());
            }
            endVersion = afterVersion;
        }
        return stored.orElseThrow();
    }

    private Optional<Step> findLastNetwork(long afterVersion, long endVersion) {
        Optional<Step> found = Optional.empty();
        for (long version = afterVersion; version < endVersion; ) {
            for (ByteString bytes : readSteps(version, Limits.MAX_OPERATION_BYTES)) {
                Step step = ShardFormat.parseStep(bytes);
                if (++version <= endVersion && !step.getRows().isEmpty()) {
                    found = Optional.of(step);
                }
            }
        }
        return found;
    }
}
