package dev.tuvalu.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.DormantImage;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.log.CheckpointReader;
import dev.tuvalu.log.CheckpointWriter;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.table.dormant.DormantImages;
import dev.tuvalu.table.dormant.DormantTier;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Writes and reads the chunks of a shard's checkpoint. A chunk has the memory of some segments, and their recent dormant
 * rows. Their bases are an attachment, which is written again only when one of them has begun a new generation. Confined to the copy's loop.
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
        boolean writesAttachment = chunk.getDormantCount() > 0 && !writer.retainAttachment(key);
        Set<Long> retainedGenerations = chunk.getDormantList().stream()
                .filter(image -> !writesAttachment && DormantImages.isBase(image))
                .map(DormantImage::getGeneration)
                .collect(Collectors.toSet());
        return futures.chainStage(dormant.addRows(chunk, retainedGenerations, /* withOptimizer= */ true), complete -> {
            SegmentChunk.Builder stored = complete.toBuilder();
            List<ByteString> baseRows = new ArrayList<>();
            for (DormantImage.Builder image : stored.getDormantBuilderList()) {
                if (DormantImages.isBase(image)) {
                    baseRows.add(image.getRows());
                    image.clearRows();
                }
            }
            ByteString attachment = ByteString.copyFrom(baseRows);
            ByteString bytes = stored.build().toByteString();
            CompletableFuture<?> attached =
                    writesAttachment ? writer.appendAttachment(key, attachment) : completedFuture(true);
            return futures.chainStage(
                    attached,
                    _ -> futures.mapValue(
                            writer.append(bytes),
                            _ -> new WrittenChunk(chunk.getSegmentsCount(), (long) bytes.size() + attachment.size())));
        });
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

    /** An attachment is the rows of the chunk's bases, one after another. */
    public SegmentChunk splitRows(SegmentChunk chunk, ByteString rows) {
        int rowBytes = requireNonNull(copy.getDormantTier()).getShape().getRowBytes();
        SegmentChunk.Builder complete = chunk.toBuilder();
        int offset = 0;
        for (DormantImage.Builder image : complete.getDormantBuilderList()) {
            if (DormantImages.isBase(image)) {
                image.setRows(rows.substring(offset, offset + image.getGenerationRowCount() * rowBytes));
                offset += image.getRows().size();
            }
        }
        return complete.build();
    }
}
