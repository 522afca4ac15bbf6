package dev.tuvalu.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tuvalu.core.storage.MetadataStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.bookkeeper.bookie.Cookie;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.util.BookKeeperConstants;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides under which ID a storage node may serve its disk. Recovery trusts a bookie that reports an entry as absent,
 * so an ID is kept only by a disk that provably holds everything acknowledged under it. Any other disk starts empty
 * with a new ID, and auto-recovery rebuilds the old ID's copies.
 *
 * <pre>
 * bookie/disk-record       see {@link DiskRecord}
 * bookie/journal, ledgers  BookKeeper's files
 * retired-ID/              the files of a former ID, kept until no ledger refers to it
 * unidentified-TIME/       files that had no disk record, kept until the operator deletes them
 * </pre>
 */
final class BookieDisk {
    private static final Logger LOGGER = LoggerFactory.getLogger(BookieDisk.class);
    private static final String RETIRED_PREFIX = "retired-";

    private final ServerSettings settings;
    private final BookieRegistry registry;
    private final MetadataStore metadata;
    private final Path directory;

    BookieDisk(ServerSettings settings, BookieRegistry registry, MetadataStore metadata) {
        this.settings = settings;
        this.registry = registry;
        this.metadata = metadata;
        this.directory = getBookieDirectory(settings);
    }

    static Path getJournalDirectory(ServerSettings settings) {
        return getBookieDirectory(settings).resolve("journal");
    }

    static Path getLedgerDirectory(ServerSettings settings) {
        return getBookieDirectory(settings).resolve("ledgers");
    }

    /** Makes the disk safe to serve, stores its bookie ID in {@code configuration}, and returns its counter. */
    DiskCounter prepareDisk(ServerConfiguration configuration) throws Exception {
        Optional<DiskRecord> stored = DiskRecord.read(directory);
        DiskRecord record = stored.isPresent() && keepsIdentity(stored.get()) ? stored.get() : replaceIdentity(stored);
        configuration.setBookieId(record.node());
        configuration.setProperty(BookieAuthentication.INSTANCE_ID_PROPERTY, record.cluster());
        writeCookies(configuration, record.cluster());
        DiskCounter counter = new DiskCounter(directory, record, metadata);
        // The disk may have been one ahead, so a single increment would not outdate an earlier copy.
        counter.increment();
        counter.increment();
        return counter;
    }

    /** Deletes the files of the former IDs that are not among {@code referencedBookieIds}. */
    void deleteRetiredFiles(Set<String> referencedBookieIds) throws IOException {
        for (Path path : listRetiredDirectories()) {
            if (!referencedBookieIds.contains(path.getFileName().toString().substring(RETIRED_PREFIX.length()))) {
                LOGGER.info("Deleting {}, because all of its ledgers are rebuilt or deleted", path);
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    boolean hasRetiredFiles() throws IOException {
        return !listRetiredDirectories().isEmpty();
    }

    private List<Path> listRetiredDirectories() throws IOException {
        return MoreFiles.listFiles(settings.dataDirectory()).stream()
                .filter(path -> path.getFileName().toString().startsWith(RETIRED_PREFIX))
                .toList();
    }

    private boolean keepsIdentity(DiskRecord record) throws Exception {
        // A bookie deletes every ledger that ZooKeeper does not list, so it must not start under the wrong metadata.
        if (!registry.readClusterId().equals(Optional.of(record.cluster()))) {
            throw new IOException(("%s belongs to cluster %s, which the coordinators do not know. Either"
                            + " cluster.coordinators is wrong, or all coordinators have lost their data")
                    .formatted(directory, record.cluster()));
        }
        long recordedCounter = DiskCounter.readRecordedCounter(metadata, record.node());
        if (recordedCounter != MetadataStore.ABSENT_VERSION
                && !getCookieFiles().stream().allMatch(Files::exists)) {
            LOGGER.warn("{} has lost its journal or its ledgers", directory);
            return false;
        }
        if (settings.trustDisk()) {
            LOGGER.warn("storage.trust_disk=true: {} is served without a check of its age", directory);
            return true;
        }
        return switch (DiskState.classifyDisk(record, recordedCounter)) {
            case CURRENT -> true;
            case OUTDATED -> {
                LOGGER.warn("{} is old: its counter is {}, expected {}", directory, record.counter(), recordedCounter);
                yield false;
            }
            case UNPROVEN_COPY -> {
                waitForOtherStorageNodes(record);
                yield false;
            }
            case AHEAD_OF_COORDINATORS ->
                throw new IOException(("The coordinators' data is older than %s: their counter is %d, expected at"
                                + " least %d. Restore their newest data, or accept the loss with storage.trust_disk")
                        .formatted(directory, recordedCounter, record.counter() - 1));
        };
    }

    /** When a whole cluster was copied, these are the only copies of its data, and no node may abandon its own. */
    private void waitForOtherStorageNodes(DiskRecord record) throws Exception {
        LOGGER.warn(
                "{} is a copy of a node that had not stopped, and may lack its last writes. It is replaced once {} other"
                        + " storage nodes run. If all storage nodes are copies, start them with storage.trust_disk=true",
                directory,
                BookKeeperLedgerStore.COPY_COUNT - 1);
        while (registry.countOtherBookies(record.node()) < BookKeeperLedgerStore.COPY_COUNT - 1) {
            Thread.sleep(Duration.ofMillis(200));
        }
    }

    private DiskRecord replaceIdentity(Optional<DiskRecord> stored) throws Exception {
        if (stored.isPresent() || Files.exists(getLedgerDirectory(settings))) {
            Path target = settings.dataDirectory()
                    .resolve(stored.map(old -> RETIRED_PREFIX + old.node())
                            .orElse("unidentified-" + System.currentTimeMillis()));
            if (Files.exists(target)) {
                MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            LOGGER.warn("Moving {} to {}, and starting empty with a new bookie ID", directory, target);
            DurableFiles.renamePath(directory, target);
        }
        DiskRecord record = new DiskRecord(
                MachineAwarePlacement.generateBookieId(settings.machine()),
                registry.createClusterIfAbsent(),
                MetadataStore.ABSENT_VERSION,
                false,
                false);
        DurableFiles.createDirectories(directory);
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

    private List<Path> getCookieFiles() {
        Path cookie = Path.of(BookKeeperConstants.CURRENT_DIR, BookKeeperConstants.VERSION_FILENAME);
        return List.of(
                getJournalDirectory(settings).resolve(cookie),
                getLedgerDirectory(settings).resolve(cookie));
    }

    private static Path getBookieDirectory(ServerSettings settings) {
        return settings.dataDirectory().resolve("bookie");
    }
}
