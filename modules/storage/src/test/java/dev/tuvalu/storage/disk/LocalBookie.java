package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.storage.bookkeeper.BookKeeperConfigurations;
import dev.tuvalu.storage.bookkeeper.FileRollover;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.common.StorageSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;

/** A bookie with a storage node's configuration but no metadata or listener, which flushes and collects only on request. */
final class LocalBookie implements AutoCloseable {
    private final Path dataDirectory;
    private final GuardedLedgerStorage storage = new GuardedLedgerStorage();
    private final DiskState diskState;
    private final BookieImpl bookie;

    LocalBookie(Path dataDirectory) throws Exception {
        this.dataDirectory = dataDirectory;
        ServerConfiguration configuration = createConfiguration(dataDirectory);
        var repair = new JournalRepair(
                Files.createDirectories(dataDirectory.resolve("bookie/journal/current")),
                Files.createDirectories(getLedgerDirectory(dataDirectory)));
        diskState = repair.getDiskState();
        repair.removeDamage();
        var checker = new DiskChecker(0.999f, 0.999f);
        var directories = new LedgerDirsManager(configuration, configuration.getLedgerDirs(), checker);
        var allocator = UnpooledByteBufAllocator.DEFAULT;
        storage.initialize(configuration, null, directories, directories, NullStatsLogger.INSTANCE, allocator);
        storage.prepareStart(DiskHistory.CURRENT, Optional.empty(), _ -> 0, Set::of);
        bookie = new BookieImpl(
                configuration,
                null,
                storage,
                checker,
                directories,
                directories,
                NullStatsLogger.INSTANCE,
                allocator,
                () -> BookieServiceInfo.EMPTY);
        bookie.start();
        storage.linkJournal(new JournalSync(bookie));
    }

    private static ServerConfiguration createConfiguration(Path dataDirectory) throws IOException {
        Path secretFile = dataDirectory.resolveSibling(dataDirectory.getFileName() + ".secret");
        SecretFiles.writePrivateFile(secretFile, "secret-of-this-test-cluster");
        Config config = ConfigFactory.load(ConfigFactory.parseMap(Map.of(
                "storage.zookeeper_servers",
                List.of("127.0.0.1:2181"),
                "security.secret_file",
                secretFile.toString(),
                "node.data_directory",
                dataDirectory.toString())));
        ServerConfiguration configuration = BookKeeperConfigurations.createBookieConfiguration(
                StorageSettings.fromConfig(config), ServerSettings.fromConfig(config));
        configuration.setBookieId("test");
        configuration.clearProperty("metadataServiceUri");
        configuration.setFlushInterval(Integer.MAX_VALUE);
        configuration.setGcWaitTime(Duration.ofHours(1).toMillis());
        configuration.setMinorCompactionInterval(Duration.ofHours(2).toSeconds());
        configuration.setMajorCompactionInterval(Duration.ofHours(3).toSeconds());
        return configuration;
    }

    static Path getLedgerDirectory(Path dataDirectory) {
        return dataDirectory.resolve("bookie/ledgers/current");
    }

    static List<Path> listFiles(Path dataDirectory, String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            return files.filter(
                            file -> Files.isRegularFile(file) && file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    Path getDataDirectory() {
        return dataDirectory;
    }

    GuardedLedgerStorage getStorage() {
        return storage;
    }

    /** Returns what the journal showed at the start. */
    DiskState getDiskState() {
        return diskState;
    }

    /** Returns once the entry is acknowledged. */
    void addEntry(long ledgerId, long entryId, byte[] payload) throws Exception {
        var result = new CompletableFuture<Integer>();
        bookie.addEntry(
                VerifyingEntryLoggerTest.createEntry(ledgerId, entryId, payload),
                /* ackBeforeSync= */ false,
                (code, _, _, _, _) -> result.complete(code),
                null,
                StoredEntries.createLedgerKey());
        assertThat(result.join()).isZero();
    }

    void fenceLedger(long ledgerId) throws Exception {
        bookie.fenceLedger(ledgerId, StoredEntries.createLedgerKey()).join();
    }

    byte[] readPayload(long ledgerId, long entryId) throws Exception {
        ByteBuf entry = storage.getEntry(ledgerId, entryId);
        try {
            return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(StoredEntries.getPayload(entry.nioBuffer())));
        } finally {
            entry.release();
        }
    }

    /** Closes the open files, and has BookKeeper delete the journal file. */
    void rollFiles() throws Exception {
        new FileRollover(bookie, Duration.ZERO).requestDueRollover();
        storage.flush();
    }

    void collectGarbage() {
        storage.forceGC();
        await().atMost(Duration.ofMinutes(2)).pollInterval(Duration.ofMillis(5)).until(() -> !storage.isInForceGC());
    }

    /** Creates what a crash would leave, with the same hard links. */
    void copyDisk(Path target) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", dataDirectory.toString(), target.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    @Override
    public void close() {
        bookie.shutdown();
    }
}
