package dev.tuvalu.microbenchmarks.dormant;

import com.google.common.primitives.Longs;
import dev.tuvalu.core.data.KeyBatch;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** RocksDB with direct I/O, a Bloom filter, and neither a write-ahead log nor compression. */
final class RocksStore implements DormantStore {
    static {
        RocksDB.loadLibrary();
    }

    private final Statistics statistics = new Statistics();
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final int segmentBits;
    private final RocksDB database;

    RocksStore(Path directory, int segmentCount) throws RocksDBException {
        segmentBits = Integer.numberOfTrailingZeros(segmentCount);
        database = RocksDB.open(
                new Options()
                        .setCreateIfMissing(true)
                        .setUseDirectReads(true)
                        .setUseDirectIoForFlushAndCompaction(true)
                        .setCompressionType(CompressionType.NO_COMPRESSION)
                        .setMaxBackgroundJobs(4)
                        .setStatistics(statistics)
                        .setTableFormatConfig(new BlockBasedTableConfig()
                                .setNoBlockCache(true)
                                .setFilterPolicy(new BloomFilter(10))),
                directory.toString());
    }

    @Override
    public void addRows(long[] ids) throws RocksDBException {
        try (var batch = new WriteBatch()) {
            for (long id : ids) {
                batch.put(
                        encodeKey(id),
                        DormantStore.createRow(id)
                                .toByteString()
                                .substring(Long.BYTES)
                                .toByteArray());
            }
            database.write(writeOptions, batch);
        }
    }

    @Override
    public void removeRows(long[] ids) throws RocksDBException {
        try (var batch = new WriteBatch()) {
            for (long id : ids) {
                batch.delete(encodeKey(id));
            }
            database.write(writeOptions, batch);
        }
    }

    @Override
    public void eraseRow(long id) throws RocksDBException {
        database.delete(writeOptions, encodeKey(id));
        database.compactRange(encodeKey(id), encodeKey(id));
    }

    @Override
    public int readRows(long[] ids) throws RocksDBException {
        return (int) database
                .multiGetAsList(Arrays.stream(ids).mapToObj(this::encodeKey).toList())
                .stream()
                .filter(Objects::nonNull)
                .count();
    }

    @Override
    public void finishLoad() throws RocksDBException {
        database.compactRange();
    }

    @Override
    public void awaitWrites() throws RocksDBException, InterruptedException {
        try (var options = new FlushOptions()) {
            database.flush(options.setWaitForFlush(true));
        }
        while (database.getLongProperty("rocksdb.compaction-pending")
                        + database.getLongProperty("rocksdb.num-running-compactions")
                > 0) {
            Thread.sleep(10);
        }
    }

    @Override
    public long getWrittenBytes() {
        return statistics.getTickerCount(TickerType.FLUSH_WRITE_BYTES)
                + statistics.getTickerCount(TickerType.COMPACT_WRITE_BYTES);
    }

    @Override
    public long getMemoryBytes() throws RocksDBException {
        return database.getLongProperty("rocksdb.estimate-table-readers-mem");
    }

    /** The segment comes first, because a transfer and a digest scan one segment. */
    private byte[] encodeKey(long id) {
        long hash = KeyBatch.hashKey(FEATURE, id);
        return Longs.toByteArray(Long.rotateRight(hash, segmentBits));
    }
}
