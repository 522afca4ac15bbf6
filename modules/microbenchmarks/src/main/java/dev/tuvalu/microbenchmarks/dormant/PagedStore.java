package dev.tuvalu.microbenchmarks.dormant;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.node.disk.LocalDisk;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.dormant.DormantRead;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.FilterMemory;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.transport.ThreadEventLoop;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Tuvalu's own files. */
final class PagedStore implements DormantStore, FilterMemory {
    private final AtomicLong memoryBytes = new AtomicLong();
    private final int segmentCount;
    private final DormantDisk disk;
    private final DormantTier tier;
    private long version;

    PagedStore(Path directory, int segmentCount) throws IOException {
        this.segmentCount = segmentCount;
        this.disk = new LocalDisk(directory, OptionalLong.of(Long.MAX_VALUE), new ThreadEventLoop("timers")).getDisk();
        this.tier = new DormantTier(0, segmentCount, SHAPE, disk, this);
    }

    @Override
    public void addRows(long[] ids) {
        ByteBuffer rows = ByteBuffer.allocate(ids.length * SHAPE.getRowBytes());
        for (long id : ids) {
            DormantStore.createRow(id).writeRows(0, 1, rows);
        }
        applyChanges(DormantChanges.newBuilder(), new long[0], rows.array());
    }

    @Override
    public void removeRows(long[] ids) {
        applyChanges(DormantChanges.newBuilder(), ids, new byte[0]);
    }

    @Override
    public void eraseRow(long id) {
        applyChanges(
                DormantChanges.newBuilder()
                        .addRewrittenSegments((int) KeyBatch.hashKey(FEATURE, id) & (segmentCount - 1)),
                new long[] {id},
                new byte[0]);
    }

    @Override
    public int readRows(long[] ids) {
        List<DormantRead> reads = Arrays.stream(ids)
                .mapToObj(id -> tier.findRow(KeyBatch.hashKey(FEATURE, id), FEATURE, Long.MAX_VALUE))
                .toList();
        List<DormantRead> diskReads =
                reads.stream().filter(DormantRead::needsDisk).toList();
        if (!diskReads.isEmpty()) {
            var finished = new CompletableFuture<Boolean>();
            disk.readRows(diskReads, () -> finished.complete(true));
            finished.join();
        }
        return reads.stream()
                .mapToInt(read -> requireNonNull(read.getResult()).getCount())
                .sum();
    }

    @Override
    public void finishLoad() {
        awaitWrites();
    }

    @Override
    public void awaitWrites() {
        for (int segment = 0; segment < segmentCount; segment++) {
            tier.getSegment(segment).computeDigest().join();
        }
    }

    @Override
    public long getWrittenBytes() {
        return disk.getWrittenBytes();
    }

    @Override
    public long getMemoryBytes() {
        return memoryBytes.get();
    }

    @Override
    public MemorySegment allocateFilter(long sizeBytes) {
        memoryBytes.addAndGet(sizeBytes);
        return MemorySegment.ofArray(new byte[Math.toIntExact(sizeBytes)]);
    }

    @Override
    public void freeFilter(MemorySegment filter) {
        memoryBytes.addAndGet(-filter.byteSize());
    }

    private void applyChanges(DormantChanges.Builder changes, long[] removedIds, byte[] addedRows) {
        var keys = new KeyBatch();
        for (long id : removedIds) {
            keys.add(FEATURE, id);
            changes.addRemovedEventCounts(1);
        }
        version++;
        tier.applyChanges(changes.setSalt(version).build(), keys, new StoredRows(SHAPE, addedRows), version, _ -> true);
        if (tier.isBacklogged()) {
            awaitWrites();
        }
    }
}
