package dev.tuvalu.storage.disk;

import dev.tuvalu.storage.common.PrivateFields;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.CheckpointSourceList;
import org.apache.bookkeeper.bookie.EntryLocation;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.EntryLocationIndex;
import org.apache.bookkeeper.bookie.storage.ldb.KeyValueStorageFactory;
import org.apache.bookkeeper.bookie.storage.ldb.KeyValueStorageRocksDB;
import org.apache.bookkeeper.bookie.storage.ldb.LedgerMetadataIndex;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.stats.StatsLogger;

/** The write cache, entry logs and indexes of a bookie's only directory. A failed write to any of them ends the process's run. */
final class FailStopDirectoryStorage extends SingleDirectoryDbLedgerStorage {
    private final ServerConfiguration configuration;
    private final Path directory;

    FailStopDirectoryStorage(
            ServerConfiguration configuration,
            LedgerManager ledgerManager,
            LedgerDirsManager ledgerDirectories,
            LedgerDirsManager indexDirectories,
            EntryLogger entryLogger,
            StatsLogger stats,
            ByteBufAllocator allocator,
            long writeCacheBytes,
            long readCacheBytes,
            int readAheadCount,
            long readAheadBytes)
            throws IOException {
        super(
                configuration,
                ledgerManager,
                ledgerDirectories,
                indexDirectories,
                entryLogger,
                stats,
                allocator,
                writeCacheBytes,
                readCacheBytes,
                readAheadCount,
                readAheadBytes);
        this.configuration = configuration;
        directory = ledgerDirectories.getAllLedgerDirs().getFirst().toPath();
    }

    @Override
    public void setCheckpointSource(CheckpointSource sources) {
        // BookKeeper sets a placeholder before it has created the journal.
        if (sources instanceof CheckpointSourceList journals) {
            JournalMark.replaceJournal(journals, directory);
        }
        super.setCheckpointSource(sources);
    }

    /**
     * Every flush of the write cache runs here. A failed one leaves its entries in memory only, and the next one would succeed without
     * them and release their journal records. The monitor keeps that one from starting.
     */
    @Override
    public synchronized void checkpoint(Checkpoint checkpoint) {
        try {
            super.checkpoint(checkpoint);
        } catch (IOException | RuntimeException | Error e) {
            throw ProcessRestart.restartProcess(e);
        }
    }

    @Override
    public void updateEntriesLocations(Iterable<EntryLocation> locations) throws IOException {
        DurableWrites.runWrite(() -> super.updateEntriesLocations(locations));
    }

    /** Makes each compaction due whose last run is later than the wall clock, as after a backward step. Call it on the collector's thread. */
    void resetFutureCompactionTimes() {
        Object collector = PrivateFields.readField(this, "gcThread", Object.class);
        for (String field :
                List.of("lastMinorCompactionTime", "lastMajorCompactionTime", "lastEntryLocationCompactionTime")) {
            if (PrivateFields.readField(collector, field, Long.class) > System.currentTimeMillis()) {
                PrivateFields.writeField(collector, field, 0L);
            }
        }
    }

    /** Returns each ledger's last entry ID, or -1, as the next start will find it. Requires {@link #shutdown}. */
    Map<Long, Long> readClosedIndex() throws IOException {
        KeyValueStorageFactory readOnlyFactory = (basePath, name, type, settings) ->
                new KeyValueStorageRocksDB(basePath, name, type, settings, /* readOnly= */ true);
        Map<Long, Long> lastEntryIds = new HashMap<>();
        try (var ledgers = new LedgerMetadataIndex(
                        configuration, readOnlyFactory, directory.toString(), NullStatsLogger.INSTANCE);
                var locations = new EntryLocationIndex(
                        configuration, readOnlyFactory, directory.toString(), NullStatsLogger.INSTANCE)) {
            for (long ledgerId : ledgers.getActiveLedgersInRange(0, Long.MAX_VALUE)) {
                try {
                    lastEntryIds.put(ledgerId, locations.getLastEntryInLedger(ledgerId));
                } catch (Bookie.NoEntryException _) {
                    lastEntryIds.put(ledgerId, -1L);
                }
            }
        }
        return lastEntryIds;
    }
}
