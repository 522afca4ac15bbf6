package dev.tuvalu.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.typesafe.config.Config;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.FatalErrors;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.storage.bookkeeper.BookKeeperConfigurations;
import dev.tuvalu.storage.bookkeeper.BookKeeperConnection;
import dev.tuvalu.storage.bookkeeper.BookieDisk;
import dev.tuvalu.storage.bookkeeper.BookieMaintenance;
import dev.tuvalu.storage.bookkeeper.BookieRegistry;
import dev.tuvalu.storage.bookkeeper.CurrentLedgerListing;
import dev.tuvalu.storage.bookkeeper.DrainRequests;
import dev.tuvalu.storage.bookkeeper.FileRollover;
import dev.tuvalu.storage.bookkeeper.OrphanSelector;
import dev.tuvalu.storage.bookkeeper.StorageMembership;
import dev.tuvalu.storage.bookkeeper.StorageVersions;
import dev.tuvalu.storage.common.PeriodicTask;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.disk.CounterProgress;
import dev.tuvalu.storage.disk.DiskCounter;
import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import dev.tuvalu.storage.disk.PageCache;
import dev.tuvalu.storage.disk.ProcessRestart;
import dev.tuvalu.storage.disk.StopWitness;
import dev.tuvalu.storage.disk.VersionFile;
import dev.tuvalu.storage.proto.StopClaim;
import dev.tuvalu.storage.proto.StopConfirmation;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import dev.tuvalu.storage.zookeeper.ZooKeeperMetadataStore;
import dev.tuvalu.storage.zookeeper.ZooKeeperSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.common.component.LifecycleComponentStack;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node: a bookie and its repairs, in this process. It waits for ZooKeeper, checks its disk ({@link
 * BookieDisk}), and then listens. A later failure ends or {@linkplain ProcessRestart restarts} the process.
 *
 * <p>The JVM needs {@code -Xmx256m}, and {@code -XX:MaxDirectMemorySize} of {@code storage.write_cache} plus 640 MiB.
 * {@code --add-opens=java.base/java.io=ALL-UNNAMED} is required too, because BookKeeper reads file descriptors by
 * reflection.
 */
public final class StorageServer implements AutoCloseable {

    private static final Logger LOGGER = LoggerFactory.getLogger(StorageServer.class);

    /** How long a stop waits for a start that has advanced the disk's counter, and so superseded its last clean stop. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(8);

    private final StorageSettings storageSettings;
    private final ServerSettings settings;
    private final ServerConfiguration configuration;
    private final FileChannel directoryLock;
    /** Read after the data directory is locked, so the previous process had exited by then. */
    private final long lockedAtNanos;

    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final CounterProgress counterProgress = new CounterProgress(System::nanoTime);
    private final StopWitness witness;
    private volatile @Nullable RunningBookie running;
    private volatile @Nullable BookieMaintenance maintenance;
    private volatile boolean isLaunching;
    private volatile boolean closed;

    private record RunningBookie(
            BookieRegistry registry, LifecycleComponentStack components, PeriodicTask counterTask) {}

    private StorageServer(Config config) throws IOException {
        storageSettings = StorageSettings.fromConfig(config);
        settings = ServerSettings.fromConfig(config);
        ZooKeeperSecurity.configureProcess(storageSettings);
        directoryLock = ProcessRestart.lockWritableDirectory(
                settings.dataDirectory(), BookieDisk.measureJournalBytes(settings));
        lockedAtNanos = System.nanoTime();
        PageCache.syncAndEvictFiles(BookieDisk.getBookieDirectory(settings));
        var _ = VersionFile.open(BookieDisk.getBookieDirectory(settings));
        witness = new StopWitness(BookieDisk.getBookieDirectory(settings), settings.machine());
        configuration = BookKeeperConfigurations.createBookieConfiguration(storageSettings, settings);
    }

    /**
     * Validates the configuration, locks the data directory, and starts the bookie in the background.
     *
     * @param rolloverInterval see {@link FileRollover}
     */
    public static StorageServer start(Config config, Duration rolloverInterval, OrphanSelector orphanSelector) {
        StorageServer server;
        try {
            server = new StorageServer(config);
        } catch (IOException e) {
            ProcessRestart.restartAfterDiskError(e);
            throw new UncheckedIOException("Cannot start the storage node: " + e.getMessage(), e);
        }
        Thread.ofPlatform().name("bookie-launcher").start(() -> {
            try {
                server.launchBookie(rolloverInterval, orphanSelector);
            } catch (Exception | Error e) {
                server.handleFailure(e);
            }
        });
        return server;
    }

    /** Returns a future that completes when the bookie is registered and serves requests. */
    public CompletableFuture<Void> getReadiness() {
        return ready.copy();
    }

    /** Returns whether this node runs and is connected to a coordinator that is part of a quorum. */
    public boolean isConnected() {
        RunningBookie bookie = running;
        return bookie != null && bookie.registry().getZooKeeper().getState().isConnected();
    }

    /** Returns the empty string once this node has all of its copies and accepts writes, so that another one can stop. */
    public String getUnreadyReason() {
        BookieMaintenance current = maintenance;
        if (closed) {
            return "This storage node is stopping";
        }
        if (current == null || !isConnected()) {
            return "This storage node waits for the coordinators, or is starting";
        }
        String maintenanceReason = current.getUnreadyReason();
        return maintenanceReason.isEmpty() ? counterProgress.getUnreadyReason() : maintenanceReason;
    }

    /** See {@link StopWitness#confirmClaim}. */
    public Optional<StopConfirmation> confirmClaim(StopClaim claim) throws IOException {
        return witness.confirmClaim(claim);
    }

    /** Flushes and stops the bookie. The process is expected to exit, which ends the remaining daemon threads. */
    @Override
    public void close() {
        if (isLaunching) {
            getReadiness()
                    .completeOnTimeout(null, START_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
        closed = true;
        RunningBookie bookie = running;
        if (bookie == null) {
            return;
        }
        bookie.counterTask().close();
        try (directoryLock) {
            bookie.components().close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot unlock " + settings.dataDirectory(), e);
        } finally {
            bookie.registry().close();
        }
    }

    private void launchBookie(Duration rolloverInterval, OrphanSelector orphanSelector) throws Exception {
        loadRocksDbLibrary();
        // By this age, most entry logs have been deleted whole.
        configuration.setProperty(
                GuardedLedgerStorage.MAX_GARBAGE_AGE_PROPERTY,
                rolloverInterval.multipliedBy(2).toMillis());
        BookieRegistry registry = BookieRegistry.connect(configuration, settings.machine());
        // On an existing ensemble, the registry's session lacks the identity that the metadata's ACL requires.
        ZooKeeper zooKeeper = storageSettings.usesBundledZooKeeper()
                ? registry.getZooKeeper()
                : FailoverZooKeeper.open(storageSettings);
        var metadata = new ZooKeeperMetadataStore(zooKeeper, storageSettings.metadataRoot());
        var membership = new StorageMembership(metadata);
        BookieDisk disk = new BookieDisk(settings, registry, metadata);
        isLaunching = true;
        DiskCounter counter = callWithRetries(() -> {
            DiskCounter prepared = disk.prepareDisk(configuration);
            registry.waitUntilAddressIsFree(configuration.getBookieId(), settings.address());
            new DrainRequests(metadata).discardRequest(configuration.getBookieId());
            disk.joinMembership(membership, configuration.getBookieId());
            return prepared;
        });
        Thread.sleep(Timing.MIN_RESTART_DURATION.minusNanos(System.nanoTime() - lockedAtNanos));
        EmbeddedServer server = EmbeddedServer.builder(new BookieConfiguration(configuration))
                .metadataDriver(registry)
                .ledgerManagerFactory(
                        CurrentLedgerListing.wrapFactory(registry.getLedgerManagerFactory(), registry.getZooKeeper()))
                .build();
        LifecycleComponentStack components = server.getLifecycleComponentStack();
        components.setExceptionHandler((_, error) -> handleFailure(error));
        Bookie bookie = server.getBookieService().getServer().getBookie();
        var ledgerStorage = (GuardedLedgerStorage) bookie.getLedgerStorage();
        BookKeeperConnection bookKeeper = callWithRetries(
                () -> BookKeeperConnection.open(new ClientConfiguration(configuration), registry.getZooKeeper()));
        // Generating an ID is a write, so the later reads of this session include every earlier write.
        ledgerStorage.prepareStart(
                counter.getHistory(),
                disk.getCleanStop(),
                highestId -> callWithRetries(() -> registry.skipLedgerIds(highestId)),
                () -> callWithRetries(bookKeeper::readOpenLedgerIds));
        components.start();
        if (!bookie.isRunning()) {
            throw new IOException("The bookie stopped during its start with exitCode=" + bookie.getExitCode());
        }
        ledgerStorage.setShutdownListener(() -> handleFailure(new IOException("The bookie has stopped itself")));
        ledgerStorage.setStopListener(stop -> {
            counter.markStopped(stop);
            LOGGER.info("Stopped cleanly");
        });
        running = new RunningBookie(
                registry,
                components,
                PeriodicTask.start("disk-counter", DiskCounter.INTERVAL, () -> advanceCounter(counter)));
        LOGGER.info("Bookie {} is listening on {}", configuration.getBookieId(), settings.address());
        ready.complete(null);
        PeriodicTask.start("drain-requests", DrainRequests.POLL_INTERVAL, () -> {
            if (!closed) {
                new DrainRequests(metadata).serveRequest(configuration.getBookieId(), bookie.getStateManager());
            }
        });

        PeriodicTask.start("cluster-version", StorageVersions.POLL_INTERVAL, () -> {
            if (!closed) {
                new StorageVersions(metadata).followPlacement(disk.getVersionFile(), configuration.getBookieId());
            }
        });
        var rollover = new FileRollover(bookie, rolloverInterval);
        PeriodicTask.start("file-rollover", BookieMaintenance.INTERVAL, () -> {
            if (!closed) {
                rollover.requestDueRollover();
            }
        });
        var startedMaintenance = new BookieMaintenance(
                configuration,
                settings.repairDelay(),
                bookKeeper,
                registry.getZooKeeper(),
                bookie,
                membership,
                storageSettings.metadataRoot(),
                orphanSelector);
        maintenance = startedMaintenance;
        registry.setRegistrationListener(() -> callWithRetries(() -> {
            startedMaintenance.invalidateAudit();
            return true;
        }));
        PeriodicTask.start("bookie-maintenance", BookieMaintenance.POLL_INTERVAL, () -> {
            if (!closed) {
                startedMaintenance.runMaintenance();
            }
        });
    }

    /** Every step is idempotent, so an outage of ZooKeeper only delays the start. */
    private static <T> T callWithRetries(Callable<T> step) throws Exception {
        while (true) {
            try {
                return step.call();
            } catch (TuvaluException | KeeperException | BookieException | BKException e) {
                LOGGER.info("Waiting for ZooKeeper: {}", e.getMessage());
                Thread.sleep(Duration.ofMillis(500));
            }
        }
    }

    /** Under metadata that was replaced or rolled back, the bookie would delete ledgers that are still needed. */
    private void advanceCounter(DiskCounter counter) throws Exception {
        if (!counter.verifyAndIncrement() && !closed) {
            FatalErrors.haltProcess(new IOException(
                    "The coordinators' record of this running node has changed: their data was replaced,"
                            + " or another node runs from a copy of its disk"));
        }
        counterProgress.recordIncrement();
    }

    /** RocksDB would extract its library to a temporary file that every killed process leaves behind. */
    private static void loadRocksDbLibrary() throws IOException {
        Path directory = Files.createTempDirectory("rocksdb");
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private void handleFailure(Throwable error) {
        if (closed) {
            return;
        }
        if (ready.isDone()) {
            throw ProcessRestart.restartProcess(error);
        }
        ProcessRestart.restartOrHalt(settings.dataDirectory(), error);
    }
}
