package dev.tuvalu.storage.bookkeeper;

import dev.tuvalu.core.security.TlsSettings;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import dev.tuvalu.storage.disk.JournalChannelProvider;
import dev.tuvalu.storage.zookeeper.DisposableSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.common.allocator.PoolingPolicy;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.tls.TLSContextFactory;

/** Builds the configurations of BookKeeper's client and of a bookie. */
public final class BookKeeperConfigurations {
    /** A connection fails further appends above this backlog, which bounds the memory that a paused bookie costs. */
    public static final int MAX_SEND_QUEUE_BYTES = 96 << 20;

    private static final int REQUEST_TIMEOUT_SECONDS = 5;
    private static final int COPY_BYTES_PER_SECOND = 32 << 20;
    private static final int FILE_SIZE_MIB = 64;
    private static final int FLUSH_BYTES = 1 << 20;

    private BookKeeperConfigurations() {}

    public static ClientConfiguration createClientConfiguration(StorageSettings settings) {
        ClientConfiguration client = new ClientConfiguration();
        client.setMetadataServiceUri("zk://" + String.join(";", settings.zooKeeperServers()) + settings.ledgerRoot());
        // BookKeeper ignores the path of the URI when it is given a ZooKeeper handle.
        client.setProperty("zkLedgersRootPath", settings.ledgerRoot());
        client.setZkTimeout(DisposableSession.TIMEOUT_MILLIS);
        client.setNettyMaxFrameSizeBytes(ServerSettings.MAX_FRAME_BYTES);
        client.setUseV2WireProtocol(true);
        // The entries and responses of one tick share a wake-up of each thread.
        client.setNumIOThreads(1);
        client.setNumWorkerThreads(1);
        client.setThrottleValue(0);

        // Appends and recovery continue on two bookies, without ZooKeeper or a spare bookie.
        client.setDelayEnsembleChange(true);
        client.setEnsemblePlacementPolicy(MachineAwarePlacement.class);
        client.setWaitTimeoutOnBackpressureMillis(0);
        client.setClientWriteBufferLowWaterMark(ServerSettings.MAX_FRAME_BYTES);
        client.setClientWriteBufferHighWaterMark(MAX_SEND_QUEUE_BYTES);

        client.setClientConnectTimeoutMillis(1_000);
        // The kernel's retransmission interval grows to 120 s on a cut link, and would outlast the link's repair.
        client.setTcpUserTimeoutMillis((int) TimeUnit.SECONDS.toMillis(REQUEST_TIMEOUT_SECONDS));
        client.setTimeoutMonitorIntervalSec(1);
        client.setAddEntryTimeout(REQUEST_TIMEOUT_SECONDS);
        client.setReadEntryTimeout(REQUEST_TIMEOUT_SECONDS);
        client.setAddEntryQuorumTimeout(3 * REQUEST_TIMEOUT_SECONDS);
        // BookieHealthMonitor learns of every failed request from this threshold.
        client.setBookieErrorThresholdPerInterval(1);

        // Recovery reads from all three bookies, so that it never waits for the slowest, and takes the entries that a
        // writer had in flight in one round trip. External bookies forget fences, and the writer's check for that
        // requires that no bookie denies an entry before the previous entry was sent.
        client.setEnableParallelRecoveryRead(true);
        client.setRecoveryReadBatchSize(settings.usesBundledZooKeeper() ? 8 : 1);
        client.setReorderReadSequenceEnabled(true);
        client.setFirstSpeculativeReadTimeout(150);

        configureClientSecurity(client, settings);
        return client;
    }

    /** The result includes the client's settings, which the bookie's repairs use. */
    public static ServerConfiguration createBookieConfiguration(StorageSettings storage, ServerSettings server)
            throws IOException {
        ServerConfiguration bookie = new ServerConfiguration(createClientConfiguration(storage));
        bookie.setAllocatorPoolingPolicy(PoolingPolicy.PooledDirect);
        // BookKeeper's setter for this key overwrites the pooling policy.
        bookie.setProperty("allocatorPoolingConcurrency", 2);
        bookie.setZkRetryBackoffStartMs(100);
        bookie.setZkRetryBackoffMaxMs(500);
        configureListener(bookie, server);
        configureFiles(bookie, server);
        configureDiskLimits(bookie, server);
        bookie.setReplicationRateByBytes(COPY_BYTES_PER_SECOND);
        configureBookieSecurity(bookie, storage);
        return bookie;
    }

    private static void configureListener(ServerConfiguration bookie, ServerSettings server) {
        bookie.setAdvertisedAddress(server.address().getHost());
        bookie.setBookiePort(server.address().getPort());
        // With any interface name the bookie binds its advertised address; without one it binds every address.
        if (!server.listensOnAllAddresses()) {
            bookie.setListeningInterface("default");
        }
        bookie.setAllowLoopback(true);
        bookie.setServerNumIOThreads(2);
        // An append only copies its entry to the write cache and queues it for the journal, which costs less than a
        // wake-up.
        bookie.setNumAddWorkerThreads(0);
        bookie.setNumReadWorkerThreads(4);
        bookie.setNumHighPriorityWorkerThreads(2);
        bookie.setNumLongPollWorkerThreads(1);
        // With a slow disk, further appends wait in their clients' bounded queues instead of in direct memory.
        bookie.setMaxAddsInProgressLimit(1024);
    }

    private static void configureFiles(ServerConfiguration bookie, ServerSettings server) {
        bookie.setJournalDirName(BookieDisk.getJournalDirectory(server).toString());
        bookie.setLedgerDirNames(
                new String[] {BookieDisk.getLedgerDirectory(server).toString()});
        bookie.setJournalChannelProvider(JournalChannelProvider.class.getName());
        bookie.setJournalMaxGroupWaitMSec(1);
        bookie.setJournalFlushWhenQueueEmpty(true);
        bookie.setJournalMaxMemorySizeMb((2L * ServerSettings.MAX_FRAME_BYTES) >> 20);
        // Each write of the buffer is a system call, and the default of 64 KiB takes several for the entries of one
        // tick.
        bookie.setProperty("journalWriteBufferSizeKB", FLUSH_BYTES >> 10);
        bookie.setMaxJournalSizeMB(FILE_SIZE_MIB);
        bookie.setMaxBackupJournals(0);

        bookie.setLedgerStorageClass(GuardedLedgerStorage.class.getName());
        bookie.setProperty(DbLedgerStorage.WRITE_CACHE_MAX_SIZE_MB, server.writeCacheBytes() >> 20);
        bookie.setProperty(DbLedgerStorage.READ_AHEAD_CACHE_MAX_SIZE_MB, 16);
        // Clients read in batches, so read-ahead would only read entries twice.
        bookie.setProperty("dbStorage_readAheadCacheBatchSize", 0);
        bookie.setProperty("dbStorage_rocksDB_blockCacheSize", 16 << 20);
        // RocksDB preallocates a log of this size, which must fit in the space that ProcessRestart waits for.
        bookie.setProperty("dbStorage_rocksDB_writeBufferSizeMB", 16);
        bookie.setReadBufferBytes(64 << 10);
        // Small, frequent flushes keep an entry log's fsync from delaying the journal's.
        bookie.setFlushIntervalInBytes(FLUSH_BYTES);
        bookie.setWriteBufferBytes(FLUSH_BYTES);
        bookie.setFlushInterval(2_000);
        bookie.setEntryLogSizeLimit((long) FILE_SIZE_MIB << 20);

        // Ledgers share entry logs, and long-lived ledgers pin nearly all of them until they are compacted.
        bookie.setGcWaitTime(TimeUnit.SECONDS.toMillis(3));
        // The listing is not atomic, so a ledger that it omits is looked up before its entries are deleted.
        bookie.setVerifyMetadataOnGc(true);
        // That collection deletes a copy that PlacementRepair has yet to enter in the ledger's metadata.
        bookie.setGcOverreplicatedLedgerWaitTime(0, TimeUnit.MILLISECONDS);
        bookie.setMinorCompactionThreshold(0.2);
        bookie.setMinorCompactionInterval(5);
        bookie.setMajorCompactionThreshold(0.5);
        bookie.setMajorCompactionInterval(120);
        // Ledgers and files are deleted by the same thread, which a backlog of compactions must not occupy for long.
        bookie.setMinorCompactionMaxTimeMillis(TimeUnit.SECONDS.toMillis(5));
        // Surviving entries get their own file. Among new entries, they would be rewritten whenever those are deleted.
        bookie.setUseTransactionalCompaction(true);
        bookie.setIsThrottleByBytes(true);
        bookie.setCompactionRateByBytes(COPY_BYTES_PER_SECOND);
        bookie.setIsForceGCAllowWhenNoSpace(true);
    }

    /** BookKeeper's thresholds are fractions of the whole file system, which other programs may have nearly filled. */
    private static void configureDiskLimits(ServerConfiguration bookie, ServerSettings server) throws IOException {
        Path directory = Files.createDirectories(server.dataDirectory());
        double reserve =
                (double) server.minFreeBytes() / Files.getFileStore(directory).getTotalSpace();
        bookie.setDiskUsageThreshold(clampThreshold(1 - reserve));
        bookie.setDiskUsageWarnThreshold(clampThreshold(1 - 1.5 * reserve));
        bookie.setDiskLowWaterMarkUsageThreshold(clampThreshold(1 - 1.5 * reserve));
        bookie.setDiskCheckInterval(500);
    }

    private static float clampThreshold(double usedFraction) {
        return Math.clamp((float) usedFraction, Float.MIN_NORMAL, Math.nextDown(1f));
    }

    private static void configureClientSecurity(ClientConfiguration client, StorageSettings settings) {
        // Fails now, with the name of the key, when the secret is missing or not private.
        settings.security().readClusterSecret();
        client.setProperty(
                BookieAuthentication.SECRET_FILE_PROPERTY,
                settings.security().secretFile().orElseThrow().toString());
        client.setProperty(BookieAuthentication.ALLOWS_OPEN_BOOKIES_PROPERTY, !settings.usesBundledZooKeeper());
        client.setClientAuthProviderFactoryClass(BookieAuthentication.ClientFactory.class.getName());
        settings.security().tls().ifPresent(tls -> {
            // Version 2 of the protocol cannot decode a bookie's response to a TLS upgrade that precedes
            // authentication.
            client.setUseV2WireProtocol(false);
            client.setTLSProviderFactoryClass(TLSContextFactory.class.getName());
            client.setTLSClientAuthentication(true);
            client.setHostnameVerificationEnabled(true);
            client.setTLSKeyStoreType(TlsSettings.STORE_TYPE);
            client.setTLSKeyStore(tls.keyStore().toString());
            client.setTLSKeyStorePasswordPath(tls.passwordFile().toString());
            client.setTLSTrustStoreType(TlsSettings.STORE_TYPE);
            client.setTLSTrustStore(tls.trustStore().toString());
            client.setTLSTrustStorePasswordPath(tls.passwordFile().toString());
        });
    }

    private static void configureBookieSecurity(ServerConfiguration bookie, StorageSettings settings) {
        bookie.setBookieAuthProviderFactoryClass(BookieAuthentication.ServerFactory.class.getName());
        settings.security().tls().ifPresent(tls -> {
            bookie.setTLSKeyStoreType(TlsSettings.STORE_TYPE);
            bookie.setTLSKeyStore(tls.keyStore().toString());
            bookie.setTLSKeyStorePasswordPath(tls.passwordFile().toString());
            bookie.setTLSTrustStoreType(TlsSettings.STORE_TYPE);
            bookie.setTLSTrustStore(tls.trustStore().toString());
            bookie.setTLSTrustStorePasswordPath(tls.passwordFile().toString());
        });
    }
}
