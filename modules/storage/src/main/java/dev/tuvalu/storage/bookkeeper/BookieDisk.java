package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.tuvalu.core.proto.VersionState;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.disk.DiskCounter;
import dev.tuvalu.storage.disk.DiskRecord;
import dev.tuvalu.storage.disk.DiskState;
import dev.tuvalu.storage.disk.DurableFiles;
import dev.tuvalu.storage.disk.JournalRepair;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.storage.disk.VersionFile;
import dev.tuvalu.storage.proto.StorageStop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.bookkeeper.bookie.Cookie;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.util.BookKeeperConstants;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a storage node's disk. A disk keeps its bookie ID and serves what it has, however old it is, because it may
 * hold the last copy of an entry. What it may have lost goes into its {@code DiskHistory}, which keeps it from shortening
 * a ledger.
 *
 * <pre>
 * bookie/disk-record       see {@link DiskRecord}
 * bookie/clean-stop        see {@link StorageStop}
 * bookie/claimed-stops     see {@code StopWitness}
 * bookie/cluster-version   see {@link VersionFile}
 * bookie/new-disk          empty; exists from a start on an empty disk until the node is a member
 * bookie/rocksdb.ini       written at every start
 * bookie/journal, ledgers  BookKeeper's files
 * unused-TIME/             files that had no ID, or the ID of a running node; kept until the operator deletes them
 * </pre>
 */
public final class BookieDisk {
    private static final Logger LOGGER = LoggerFactory.getLogger(BookieDisk.class);
    private static final Duration LIVENESS_TIMEOUT = DiskCounter.INTERVAL.multipliedBy(4);
    private static final Pattern COOKIE_PATTERN = Pattern.compile("(?s)bookieHost: \"(.+?)\".*instanceId: \"(.+?)\"");

    /** RocksDB would preallocate 75 MiB for the small database of ledgers, and BookKeeper has no setting for that. */
    private static final String LEDGER_DATABASE_OPTIONS = """
            [Version]
            rocksdb_version=9.0.0
            options_file_version=1.1
            [DBOptions]
            create_if_missing=true
            allow_fallocate=false
            keep_log_file_num=30
            log_file_time_to_roll=86400
            [CFOptions "default"]
            """;

    private final ServerSettings settings;
    private final BookieRegistry registry;
    private final MetadataStore metadata;
    private final Path directory;
    private Optional<StorageStop> cleanStop = Optional.empty();
    private VersionFile versionFile;

    public BookieDisk(ServerSettings settings, BookieRegistry registry, MetadataStore metadata) throws IOException {
        this.settings = settings;
        this.registry = registry;
        this.metadata = metadata;
        this.directory = getBookieDirectory(settings);
        this.versionFile = VersionFile.open(directory);
    }

    static Path getJournalDirectory(ServerSettings settings) {
        return getBookieDirectory(settings).resolve("journal");
    }

    static Path getLedgerDirectory(ServerSettings settings) {
        return getBookieDirectory(settings).resolve("ledgers");
    }

    /** Returns an upper bound of the bytes that the replay of the journal writes to the entry logs. */
    public static long measureJournalBytes(ServerSettings settings) {
        return Streams.stream(MoreFiles.fileTraverser().breadthFirst(getJournalDirectory(settings)))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    /** Makes the disk safe to serve, completes {@code configuration}, and returns its counter. */
    public DiskCounter prepareDisk(ServerConfiguration configuration) throws Exception {
        // A node that the cluster refuses must change neither its disk nor the metadata.
        VersionState versions = new StorageVersions(metadata).checkPlacement();
        Optional<DiskRecord> stored = readRecord();
        Optional<DiskRecord> adopted = stored.isPresent() ? adoptDisk(stored.get()) : stored;
        DiskRecord record = adopted.isPresent() ? adopted.get() : createEmptyDisk();
        versionFile.recordFinalizedVersion(versions.getFinalized());
        configuration.setBookieId(record.node());
        configuration.setProperty(BookieAuthentication.INSTANCE_ID_PROPERTY, record.cluster());
        writeCookies(configuration, record.cluster());
        configuration.setLedgerMetadataRocksdbConf(
                Files.writeString(directory.resolve("rocksdb.ini"), LEDGER_DATABASE_OPTIONS)
                        .toString());
        DiskCounter counter = new DiskCounter(directory, record, metadata);
        // The disk may have been one ahead, so a single increment would not outdate an earlier copy.
        counter.increment();
        counter.increment();
        return counter;
    }

    /** Returns the clean stop after which {@link #prepareDisk} found the disk, and which ZooKeeper has confirmed as its last. */
    public Optional<StorageStop> getCleanStop() {
        return cleanStop;
    }

    /** Requires {@link #prepareDisk}. */
    public VersionFile getVersionFile() {
        return versionFile;
    }

    /** Adds the prepared disk's node to {@code membership}, also if the process that found the disk empty has ended before that. */
    public void joinMembership(StorageMembership membership, String bookieId) throws Exception {
        membership.addMember(
                bookieId,
                settings,
                /* isDiskNew= */ Files.exists(getNewDiskMarker()),
                versionFile.getFinalizedVersion());
        if (Files.deleteIfExists(getNewDiskMarker())) {
            DurableFiles.syncPath(directory);
        }
    }

    /** Without its record, a disk is identified by a cookie and counts as outdated. */
    private Optional<DiskRecord> readRecord() throws IOException {
        Optional<DiskRecord> stored = DiskRecord.read(directory);
        for (Path file : getCookieFiles()) {
            if (stored.isEmpty() && Files.exists(file)) {
                stored = COOKIE_PATTERN
                        .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                        .results()
                        .findFirst()
                        .map(cookie -> DiskRecord.createInitial(cookie.group(1), cookie.group(2)));
            }
        }
        return stored;
    }

    /** Classifies and repairs the disk. Returns its new record, or empty when another node runs under its ID. */
    private Optional<DiskRecord> adoptDisk(DiskRecord record) throws Exception {
        long recordedCounter = checkMetadata(record);
        var journal = new JournalRepair(
                getJournalDirectory(settings).resolve(BookKeeperConstants.CURRENT_DIR),
                getLedgerDirectory(settings).resolve(BookKeeperConstants.CURRENT_DIR));
        boolean lacksFiles = recordedCounter != MetadataStore.ABSENT_VERSION
                && !getCookieFiles().stream().allMatch(Files::exists);
        DiskState state = lacksFiles
                ? DiskState.OUTDATED
                : Comparators.max(DiskState.classifyDisk(record, recordedCounter), journal.getDiskState());
        // A retry of the preparation finds the counter that the first attempt has advanced.
        if (cleanStop.isEmpty()) {
            cleanStop = DiskCounter.readCleanStop(directory, record, recordedCounter);
        }
        DiskRecord adopted = record;
        if (state != DiskState.CURRENT) {
            cleanStop = Optional.empty();
            if (isRunningElsewhere(record.node(), recordedCounter)) {
                LOGGER.warn("{} is a copy of the disk of {}, which is running", directory, record.node());
                return Optional.empty();
            }
            LOGGER.warn(
                    "{} {}: counter={}, recordedCounter={}. It serves what it has, and fetches the rest",
                    directory,
                    state == DiskState.OUTDATED ? "is old" : "is a copy or has a torn journal",
                    record.counter(),
                    recordedCounter);
            adopted = record.withHistory(record.history().recordStart(state, registry.generateLedgerId()));
            adopted.write(directory);
        }
        journal.removeDamage();
        return Optional.of(adopted);
    }

    /**
     * Returns the coordinators' counter for this disk. A bookie deletes every ledger that ZooKeeper does not list, so it
     * must not start under foreign or old metadata.
     */
    private long checkMetadata(DiskRecord record) throws Exception {
        if (!registry.readClusterId().equals(Optional.of(record.cluster()))) {
            throw new IOException(("%s belongs to cluster %s, which the coordinators do not know. Either"
                            + " cluster.coordinators is wrong, or all coordinators have lost their data")
                    .formatted(directory, record.cluster()));
        }
        long recordedCounter = DiskCounter.readRecordedCounter(metadata, record.node());
        var rollbacks = new MetadataRollbacks(metadata);
        if (record.counter() > recordedCounter + 1 && !rollbacks.isAccepted(record.node())) {
            // A repair waits only for members, and the metadata can be older than this node's first start.
            var membership = new StorageMembership(metadata);
            if (membership.listMembers().stream()
                    .noneMatch(member -> member.getBookieId().equals(record.node()))) {
                joinMembership(membership, record.node());
            }
            // This raises the cluster version again, and keeps an older release from repairing the newer data.
            membership.reportFinalizedVersion(record.node(), versionFile.getFinalizedVersion());
            rollbacks.reportRollback(
                    record.node(), DiskCounter.INTERVAL.multipliedBy(record.counter() - recordedCounter));
            throw new IOException(("The coordinators' data is older than %s: their counter is %d, expected at least %d."
                            + " Restore their newest data; if it is gone, run \"tuvalu recover\"")
                    .formatted(directory, recordedCounter, record.counter() - 1));
        }
        return recordedCounter;
    }

    /** The registration of a node that has crashed remains for a while, but its counter stops. */
    private boolean isRunningElsewhere(String bookieId, long recordedCounter) throws Exception {
        if (!registry.isRegistered(bookieId)) {
            return false;
        }
        Thread.sleep(LIVENESS_TIMEOUT);
        // The last increment of a crashed node may still have been in flight.
        return DiskCounter.readRecordedCounter(metadata, bookieId) > recordedCounter + 1;
    }

    private DiskRecord createEmptyDisk() throws Exception {
        if (Files.exists(getLedgerDirectory(settings))) {
            Path target = settings.dataDirectory().resolve("unused-" + System.currentTimeMillis());
            LOGGER.warn("Moving {} to {}, and starting empty with a new bookie ID", directory, target);
            DurableFiles.renamePath(directory, target);
        }
        DiskRecord record = DiskRecord.createInitial(
                MachineAwarePlacement.generateBookieId(settings.machine()), registry.createClusterIfAbsent());
        DurableFiles.createDirectories(directory);
        versionFile = VersionFile.open(directory);
        DurableFiles.replaceFile(getNewDiskMarker(), temporary -> Files.writeString(temporary, ""));
        record.write(directory);
        return record;
    }

    /**
     * The disk record has made the checks that cookies exist for. Writing them here makes them durable, and lets a data
     * directory move to another path.
     */
    private void writeCookies(ServerConfiguration configuration, String clusterId) throws Exception {
        Cookie cookie =
                Cookie.generateCookie(configuration).setInstanceId(clusterId).build();
        for (Path file : getCookieFiles()) {
            DurableFiles.createDirectories(file.resolveSibling(""));
            DurableFiles.replaceFile(file, temporary -> Files.writeString(temporary, cookie.toString()));
        }
        registry.writeCookie(configuration, cookie);
    }

    private Path getNewDiskMarker() {
        return directory.resolve("new-disk");
    }

    private List<Path> getCookieFiles() {
        Path cookie = Path.of(BookKeeperConstants.CURRENT_DIR, BookKeeperConstants.VERSION_FILENAME);
        return List.of(
                getJournalDirectory(settings).resolve(cookie),
                getLedgerDirectory(settings).resolve(cookie));
    }

    public static Path getBookieDirectory(ServerSettings settings) {
        return settings.dataDirectory().resolve("bookie");
    }
}
