package dev.tuvalu.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.DormantImage;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.log.CheckpointReader;
import dev.tuvalu.log.CheckpointWriter;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.table.dormant.DormantTier;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Writes and reads the chunks of a shard's checkpoint. A chunk has the memory of some segments. Their dormant rows are an
 * attachment, which is written again only when one of them has begun a new generation. Confined to the copy's loop.
 */
public final class CheckpointChunks {
    /** A smaller attachment is rewritten for fewer changes, and a larger one saves ledgers. */
    private static final long MAX_MEAN_CHUNK_BYTES = 8 << 20;

    /** A stored chunk. {@code writtenBytes} excludes an attachment that was retained. */
    public record WrittenChunk(int segmentCount, long writtenBytes) {}

    private final ShardCopy copy;
    private final DormantChunks dormant;
    private final LoopFutures futures;

    /** The futures never complete once {@code scope} is cancelled. */
    public CheckpointChunks(ShardCopy copy, EventLoop scope) {
        this.copy = copy;
        this.dormant = new DormantChunks(copy);
        this.futures = new LoopFutures(scope);
    }

    /** Writes the next segments as of the copy's current version. */
    public CompletableFuture<WrittenChunk> writeChunk(CheckpointWriter writer, int firstSegment) {
        SegmentChunk chunk = exportChunk(firstSegment);
        long key = DormantChunks.computeAttachmentKey(chunk);
        CompletableFuture<Integer> attachmentBytes = completedFuture(0);
        if (chunk.getDormantCount() > 0 && !writer.retainAttachment(key)) {
            attachmentBytes =
                    futures.chainStage(dormant.addRows(chunk, Set.of(), /* withOptimizer= */ true), complete -> {
                        ByteString rows =
                                ByteString.copyFrom(Lists.transform(complete.getDormantList(), DormantImage::getRows));
                        return futures.mapValue(writer.appendAttachment(key, rows), _ -> rows.size());
                    });
        }
        return futures.chainStage(
                attachmentBytes,
                sizeBytes -> futures.mapValue(
                        writer.append(chunk.toByteString()),
                        _ -> new WrittenChunk(chunk.getSegmentsCount(), (long) chunk.getSerializedSize() + sizeBytes)));
    }

    /** Returns the next chunk, ready for {@link ShardCopy#installSegments}. Reads its attachment only if a local file is lacking. */
    public CompletableFuture<SegmentChunk> readChunk(CheckpointReader reader) {
        return futures.chainStage(reader.readNextChunk(), bytes -> {
            SegmentChunk chunk = ShardFormat.parseChunk(bytes);
            return futures.chainStage(
                    dormant.stageRows(chunk).handle((_, error) -> error == null),
                    isStaged -> isStaged
                            ? completedFuture(chunk)
                            : futures.chainStage(
                                    reader.readAttachment(DormantChunks.computeAttachmentKey(chunk)),
                                    rows -> dormant.stageRows(splitRows(chunk, rows))));
        });
    }

    /** Chunks with dormant rows cover aligned ranges, so that successive checkpoints have the same ones. */
    private SegmentChunk exportChunk(int firstSegment) {
        int segmentCount = copy.getState().getSegmentCount();
        DormantTier tier = copy.getDormantTier();
        if (tier == null || tier.getRowCount() == 0) {
            return copy.exportChunk(firstSegment, segmentCount, true);
        }
        long segmentBytes =
                Math.ceilDiv(copy.getState().getRowCount() * tier.getShape().getRowBytes(), segmentCount);
        int rangeSize = Integer.highestOneBit(Math.clamp(MAX_MEAN_CHUNK_BYTES / segmentBytes, 1, segmentCount));
        int endSegment = (firstSegment / rangeSize + 1) * rangeSize;
        var chunk = SegmentChunk.newBuilder();
        while (firstSegment + chunk.getSegmentsCount() < endSegment) {
            chunk.mergeFrom(copy.exportChunk(firstSegment + chunk.getSegmentsCount(), endSegment, true));
        }
        return chunk.setFirstSegment(firstSegment).build();
    }

    /** An attachment is the rows of the chunk's generations, one after another. */
    public SegmentChunk splitRows(SegmentChunk chunk, ByteString rows) {
        int rowBytes = requireNonNull(copy.getDormantTier()).getShape().getRowBytes();
        SegmentChunk.Builder complete = chunk.toBuilder();
        int offset = 0;
        for (DormantImage.Builder image : complete.getDormantBuilderList()) {
            image.setRows(rows.substring(offset, offset + image.getGenerationRowCount() * rowBytes));
            offset += image.getRows().size();
        }
        return complete.build();
    }
}
