package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.ListLedgersResult;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.zookeeper.ZooKeeper;

/** A BookKeeper client with its placement policy and health monitor. Its methods block. */
public record BookKeeperConnection(
        BookKeeper client,
        MachineAwarePlacement placement,
        BookieHealthMonitor health,
        ClientConfiguration configuration) {
    /** Well below the requests that a ZooKeeper server accepts before it stops reading from all of its clients. */
    static final int MAX_CONCURRENT_READS = 256;

    public static BookKeeperConnection open(ClientConfiguration configuration, ZooKeeper zooKeeper)
            throws BKException, IOException, InterruptedException {
        var latencies = new BookieLatencies();
        BookKeeper client = BookKeeper.forConfig(configuration)
                .statsLogger(latencies.createStatsLogger())
                .zk(zooKeeper)
                .allocator(new DoublingAllocator())
                .build();
        var placement = (MachineAwarePlacement) client.getClientCtx().getPlacementPolicy();
        BookieClient bookieClient = client.getClientCtx().getBookieClient();
        return new BookKeeperConnection(
                client, placement, new BookieHealthMonitor(bookieClient, placement, latencies), configuration);
    }

    boolean supportsBatchReads() {
        return configuration.getUseV2WireProtocol();
    }

    List<Long> listLedgerIds() throws Exception {
        List<Long> ledgerIds = new ArrayList<>();
        try (ListLedgersResult result = await(client.newListLedgersOp().execute())) {
            for (var iterator = result.iterator(); iterator.hasNext(); ) {
                ledgerIds.add(iterator.next());
            }
        } catch (IOException e) {
            throw new TuvaluException(ErrorCode.UNAVAILABLE, "Cannot list the ledgers: " + e.getMessage(), e);
        }
        return ledgerIds;
    }

    /** Returns the ledgers of which no recovery or close has begun. */
    public Set<Long> readOpenLedgerIds() throws Exception {
        return readExistingMetadata(listLedgerIds()).stream()
                .filter(metadata -> metadata.getState() == LedgerMetadata.State.OPEN)
                .map(LedgerMetadata::getLedgerId)
                .collect(Collectors.toSet());
    }

    /** Returns empty when the ledger does not exist. */
    Optional<LedgerMetadata> readMetadata(long ledgerId) throws Exception {
        return readExistingMetadata(List.of(ledgerId)).stream().findAny();
    }

    /** Reads concurrently, and omits the ledgers that do not exist. */
    List<LedgerMetadata> readExistingMetadata(List<Long> ledgerIds) throws Exception {
        List<LedgerMetadata> existing = new ArrayList<>();
        for (List<Long> page : Lists.partition(ledgerIds, MAX_CONCURRENT_READS)) {
            for (CompletableFuture<LedgerMetadata> read :
                    page.stream().map(client::getLedgerMetadata).toList()) {
                try {
                    existing.add(await(read));
                } catch (BKException.BKNoSuchLedgerExistsOnMetadataServerException _) {
                    // The ledger was deleted, or this client's ZooKeeper server has not applied its creation.
                }
            }
        }
        return existing;
    }

    /** Returns the IDs of the ledgers of which each bookie holds any entry. */
    SetMultimap<BookieId, Long> readHeldLedgers() throws Exception {
        SetMultimap<BookieId, Long> heldLedgers = LinkedHashMultimap.create();
        for (LedgerMetadata metadata : readExistingMetadata(listLedgerIds())) {
            metadata.getAllEnsembles().values().stream()
                    .flatMap(List::stream)
                    .forEach(bookie -> heldLedgers.put(bookie, metadata.getLedgerId()));
        }
        return heldLedgers;
    }

    /** Fails with an unchecked exception when {@code bookie} is not registered. */
    HostAndPort resolveAddress(BookieId bookie) {
        BookieSocketAddress resolved = client.getBookieAddressResolver().resolve(bookie);
        return HostAndPort.fromParts(resolved.getHostName(), resolved.getPort());
    }

    /** The client forgets the bookies' addresses when its ZooKeeper session is replaced, and reloads them late. */
    void reloadBookieAddresses() throws Exception {
        readWritableBookies();
    }

    void reloadZones(StorageMembership membership) throws Exception {
        placement.setZones(StorageZones.fromMembers(membership.listMembers()));
    }

    /** Reads ZooKeeper, because the placement's sets follow it with a delay. That also reloads the addresses. */
    Set<BookieId> readRegisteredBookies() throws Exception {
        RegistrationClient registry = client.getMetadataClientDriver().getRegistrationClient();
        return Sets.union(
                readWritableBookies(), await(registry.getReadOnlyBookies()).getValue());
    }

    Set<BookieId> readWritableBookies() throws Exception {
        return await(client.getMetadataClientDriver().getRegistrationClient().getWritableBookies())
                .getValue();
    }

    public void close() throws BKException, InterruptedException {
        health.close();
        client.close();
    }
}
