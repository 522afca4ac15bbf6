package dev.tuvalu.table.dormant;

import static com.google.common.base.Preconditions.checkState;
import static dev.tuvalu.table.dormant.DormantSegment.BASE;
import static dev.tuvalu.table.dormant.DormantSegment.LEVEL_COUNT;
import static dev.tuvalu.table.dormant.DormantSegment.RECENT;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.tuvalu.core.proto.DormantImage;
import dev.tuvalu.core.proto.DormantImageOrBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Exports and imports the segments of a {@link DormantTier}, as one image per file, under the tier's rules for threads. */
public final class DormantImages {
    private final int shard;
    private final DormantTier tier;
    private final RowShape shape;
    private final DormantDisk disk;
    private final ShardFiles files;

    /** By slot, the files that {@link #stageImage} has opened and {@link #importImages} has not taken. */
    private final Map<Integer, DormantFile> stagedFiles = new ConcurrentHashMap<>();

    DormantImages(int shard, DormantTier tier, ShardFiles files) {
        this.shard = shard;
        this.tier = tier;
        this.shape = tier.getShape();
        this.disk = tier.getDisk();
        this.files = files;
    }

    /** Returns whether {@code image} is a segment's base, which is most of its rows and rarely changes. */
    public static boolean isBase(DormantImageOrBuilder image) {
        return image.getLevel() == BASE;
    }

    /** Describes a segment's files without their rows, the base first. */
    public List<DormantImage> exportImages(int segment, boolean withOptimizerState) {
        List<DormantImage> images = new ArrayList<>();
        for (int number = 0; number < LEVEL_COUNT; number++) {
            Level level = tier.getSegment(segment).getLevel(number);
            if (level.generation().rowCount > 0) {
                var image = DormantImage.newBuilder()
                        .setSegment(segment)
                        .setLevel(number)
                        .setGeneration(level.generation().id)
                        .setGenerationRowCount(level.generation().rowCount);
                if (withOptimizerState && number == BASE) {
                    image.addAllEventCounts(Longs.asList(tier.getEventCounts(segment)));
                }
                level.removals().writeImage(image);
                images.add(image.build());
            }
        }
        return images;
    }

    /** Adds the rows to an image that {@link #exportImages} has returned since the last step. */
    public CompletableFuture<DormantImage> addRows(DormantImage image, boolean withOptimizerState) {
        Level level = tier.getSegment(image.getSegment()).getLevel(image.getLevel());
        return files.submitTask(
                disk.getThreads().exports(),
                () -> image.toBuilder()
                        .setRows(level.readGeneration(shape)
                                .convertRows(shape.withOptimizerState(withOptimizerState))
                                .toByteString())
                        .build());
    }

    /** Returns the generations for which an image needs no rows. */
    public List<Long> listLocalGenerations(int firstSegment, int endSegment) {
        List<Long> generations = new ArrayList<>();
        for (int level = 0; level < LEVEL_COUNT; level++) {
            int firstSlot = tier.getSlot(firstSegment, level);
            int endSlot = tier.getSlot(endSegment, level);
            generations.addAll(disk.getCatalog().listSpareGenerations(shard, firstSlot, endSlot));
            IntStream.range(firstSlot, endSlot)
                    .mapToObj(stagedFiles::get)
                    .filter(Objects::nonNull)
                    .forEach(file -> generations.add(file.getGeneration()));
        }
        return generations;
    }

    /** Opens or writes the file of {@code image}. After a failure the generation is no longer local. */
    public CompletableFuture<?> stageImage(DormantImage image) {
        int slot = tier.getSlot(image.getSegment(), image.getLevel());
        DormantFile staged = stagedFiles.get(slot);
        if (staged != null && staged.getGeneration() == image.getGeneration()) {
            return completedFuture(true);
        }
        disk.addStagingFiles(1);
        CompletableFuture<?> result = files.submitTask(disk.getThreads().transfers(), () -> {
            DormantFile file = files.obtainFile(
                    slot,
                    image.getGeneration(),
                    image.getGenerationRowCount(),
                    /* replacement= */ null,
                    () -> decodeRows(image));
            Optional.ofNullable(stagedFiles.put(slot, file)).ifPresent(files::deleteFile);
            return true;
        });
        var _ = result.whenComplete((_, _) -> disk.addStagingFiles(-1));
        return result;
    }

    /** Replaces a segment by its staged images, in the order of their export. Without any, it becomes empty. */
    public void importImages(int segment, List<DormantImage> images) {
        Level[] levels = {Level.EMPTY, Level.EMPTY};
        for (DormantImage image : images) {
            DormantFile file = stagedFiles.remove(tier.getSlot(segment, image.getLevel()));
            checkState(
                    file != null && file.getGeneration() == image.getGeneration(),
                    "Segment %s of shard %s is not staged",
                    segment,
                    shard);
            levels[image.getLevel()] = new Level(
                    Generation.createWritten(image.getGeneration(), image.getGenerationRowCount(), file),
                    RemovalLog.fromImage(image));
        }
        // An earlier attempt may have staged a level that the segment no longer has, and its file may hold a deleted
        // ID.
        for (int level = 0; level < LEVEL_COUNT; level++) {
            Optional.ofNullable(stagedFiles.remove(tier.getSlot(segment, level)))
                    .ifPresent(files::deleteFile);
        }
        tier.importSegment(
                segment,
                DormantSegment.createImported(levels[BASE], levels[RECENT]),
                images.isEmpty() ? List.of() : images.getFirst().getEventCountsList());
    }

    /** Deletes the files of this shard that no table uses. */
    public void deleteSpareFiles() {
        long nowNanos = disk.getThreads().timers().getNanos();
        disk.getThreads()
                .transfers()
                .execute(() -> disk.getCatalog().deleteSpareFiles(other -> other == shard, nowNanos));
    }

    private StoredRows decodeRows(DormantImage image) throws IOException {
        if (image.getRows().isEmpty()) {
            throw new IOException("The local file of segment %d is missing or damaged".formatted(image.getSegment()));
        }
        boolean hasOptimizerState = image.getRows().size() > image.getGenerationRowCount() * shape.replicaRowBytes();
        return new StoredRows(
                        shape.withOptimizerState(hasOptimizerState),
                        image.getRows().toByteArray())
                .convertRows(shape);
    }
}
