package dev.tuvalu.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.proto.DormantImage;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.table.dormant.DormantImages;
import dev.tuvalu.table.dormant.DormantTier;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Moves the dormant rows of a {@link SegmentChunk} between a disk and the chunk. A chunk describes them without their bytes, which
 * only a receiver without the file needs. Confined to the copy's loop; the futures complete on any thread.
 */
public record DormantChunks(ShardCopy copy) {
    /** Returns the generations for which this copy needs no rows. */
    public List<Long> listLocalGenerations(int firstSegment, int endSegment) {
        DormantTier tier = copy.getDormantTier();
        return tier == null ? List.of() : tier.getImages().listLocalGenerations(firstSegment, endSegment);
    }

    /** Returns the end of the first segments whose rows, apart from {@code omittedGenerations}, reach {@code targetBytes}. */
    public int findEndSegment(int firstSegment, int maxEndSegment, Set<Long> omittedGenerations, long targetBytes) {
        DormantTier tier = copy.getDormantTier();
        if (tier == null) {
            return maxEndSegment;
        }
        int endSegment = firstSegment;
        for (long sizeBytes = 0; endSegment < maxEndSegment && sizeBytes < targetBytes; endSegment++) {
            sizeBytes += (long) tier.getSegment(endSegment).countRows(omittedGenerations)
                    * tier.getShape().getRowBytes();
        }
        return endSegment;
    }

    /** Returns the size of the rows that {@link #addRows} adds. */
    public long computeRowBytes(SegmentChunk chunk, Set<Long> omittedGenerations, boolean withOptimizer) {
        DormantTier tier = copy.getDormantTier();
        long rowCount = chunk.getDormantList().stream()
                .filter(image -> !omittedGenerations.contains(image.getGeneration()))
                .mapToLong(DormantImage::getGenerationRowCount)
                .sum();
        return tier == null
                ? 0
                : rowCount * tier.getShape().withOptimizerState(withOptimizer).getRowBytes();
    }

    /** Reads the rows of a chunk that was exported since the copy's last step. */
    public CompletableFuture<SegmentChunk> addRows(
            SegmentChunk chunk, Set<Long> omittedGenerations, boolean withOptimizer) {
        List<CompletableFuture<DormantImage>> images = chunk.getDormantList().stream()
                .map(image -> omittedGenerations.contains(image.getGeneration())
                        ? completedFuture(image)
                        : requireNonNull(copy.getDormantTier()).getImages().addRows(image, withOptimizer))
                .toList();
        return LoopFutures.collectValues(images)
                .thenApply(complete ->
                        chunk.toBuilder().clearDormant().addAllDormant(complete).build());
    }

    /** Gives each of the chunk's generations a local file. Must precede {@link ShardCopy#installSegments}. */
    public CompletableFuture<SegmentChunk> stageRows(SegmentChunk chunk) {
        return CompletableFuture.allOf(chunk.getDormantList().stream()
                        .map(image -> requireNonNull(copy.getDormantTier(), "The copy has no disk")
                                .getImages()
                                .stageImage(image))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> chunk);
    }

    /** Returns the key of the checkpoint attachment that has the rows of the chunk's bases. Stored data depends on this function. */
    public static long computeAttachmentKey(SegmentChunk chunk) {
        return chunk.getDormantList().stream()
                        .filter(DormantImages::isBase)
                        .mapToLong(image -> KeyBatch.hashKey(image.getSegment(), image.getGeneration()))
                        .sum()
                | 1;
    }
}
