package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.tuvalu.storage.bookkeeper.StorageTopology.Relocation;
import dev.tuvalu.storage.proto.StorageMember;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A ledger on A, B and C. The first letter of a bookie's ID is its zone. */
class LedgerCopiesTest {
    private static final long LEDGER_ID = 5000;
    private static final BookieId A = BookieId.parse("a");
    private static final BookieId B = BookieId.parse("b");
    private static final BookieId C = BookieId.parse("c");
    private static final BookieId A2 = BookieId.parse("a2");

    private final Map<BookieId, StorageMember.Builder> members = new HashMap<>();
    private final Set<BookieId> running = new HashSet<>();
    private final Set<BookieId> writable = new HashSet<>();
    private final Set<BookieId> replaced = new HashSet<>();
    private final Set<BookieId> expiredReadOnly = new HashSet<>();
    private final LedgerMetadata ledger = createClosedLedger(10);

    @BeforeEach
    void startBookies() {
        List.of(A, B, C).forEach(this::startBookie);
    }

    @Test
    void incompleteCopyDoesNotProtectAgainstTheLossOfAZone() {
        stopBookie(B);
        assertThat(createCopies().findExposedZones(ledger)).isEmpty();

        members.get(A).addIncompleteLedgerIds(LEDGER_ID);
        assertThat(createCopies().findExposedZones(ledger)).containsExactly("c");
    }

    @Test
    void ledgersAfterATruncatedReportCountAsIncomplete() {
        stopBookie(B);
        LongStream.range(0, StorageMembership.MAX_REPORTED_IDS).forEach(members.get(A)::addIncompleteLedgerIds);

        assertThat(createCopies().findExposedZones(ledger)).containsExactly("c");
    }

    @Test
    void relocatesOnlyTheIncompleteCopyOfABookieThatStaysReadOnly() {
        startBookie(A2);
        writable.remove(A);
        members.get(A).addIncompleteLedgerIds(LEDGER_ID);
        List<BookieId> ensemble = List.of(A, B, C);
        assertThat(createCopies().getRepairTopology(LEDGER_ID).planRelocation(LEDGER_ID, ensemble, 2))
                .isEmpty();

        expiredReadOnly.add(A);
        assertThat(createCopies().getRepairTopology(LEDGER_ID).planRelocation(LEDGER_ID, ensemble, 2))
                .contains(new Relocation(0, A2));
        assertThat(createCopies().getRepairTopology(1).planRelocation(1, ensemble, 2))
                .isEmpty();
    }

    @Test
    void ledgerWithEntriesIsUnavailableWithoutACompleteRunningCopy() {
        stopBookie(B);
        stopBookie(C);
        assertThat(createCopies().isUnavailable(ledger)).isFalse();

        members.get(A).addIncompleteLedgerIds(LEDGER_ID);
        assertThat(createCopies().isUnavailable(ledger)).isTrue();
        assertThat(createCopies().isUnavailable(createClosedLedger(0))).isFalse();
    }

    @Test
    void missingBookiesAloneNeedNoRebuild() {
        stopBookie(B);
        stopBookie(C);

        assertThat(createCopies().needsRebuild(ledger)).isFalse();
    }

    @Test
    void replacedDiskNeedsARebuildWhileOneIsPossibleOrOnlyOneCopyRuns() {
        replaceDisk(A);
        assertThat(createCopies().needsRebuild(ledger)).isFalse();

        startBookie(A2);
        assertThat(createCopies().needsRebuild(ledger)).isTrue();

        stopBookie(B);
        stopBookie(C);
        assertThat(createCopies().needsRebuild(ledger)).isTrue();
    }

    @Test
    void bookieThatAnOlderDiskHasDisplacedNeedsARebuild() {
        members.remove(A);
        startBookie(A2);
        assertThat(createCopies().listDisplacedBookies()).containsExactly(A);

        stopBookie(A);
        assertThat(createCopies().listDisplacedBookies()).isEmpty();
        assertThat(createCopies().needsRebuild(ledger)).isTrue();
    }

    @Test
    void readOnlyBookieIsDisplacedAfterItsReplacementButNotAfterItsDrain() {
        writable.remove(A);
        members.remove(A);
        assertThat(createCopies().listDisplacedBookies()).isEmpty();

        replaced.add(A);
        assertThat(createCopies().listDisplacedBookies()).containsExactly(A);

        stopBookie(A);
        assertThat(createCopies().listDisplacedBookies()).isEmpty();
    }

    @Test
    void replacedBookieIsReportedUntilItsRegistrationExpiresOrItRejoins() {
        replaceDisk(A);
        running.add(A);
        assertThat(createCopies().hasRegisteredReplacedBookie()).isTrue();

        stopBookie(A);
        assertThat(createCopies().hasRegisteredReplacedBookie()).isFalse();

        startBookie(A);
        assertThat(createCopies().hasRegisteredReplacedBookie()).isFalse();
    }

    @Test
    void ledgerWhoseDisksAreAllReplacedIsUnavailableAndNeedsNoRebuild() {
        List.of(A, B, C).forEach(this::replaceDisk);
        startBookie(A2);

        assertThat(createCopies().isUnavailable(ledger)).isTrue();
        assertThat(createCopies().needsRebuild(ledger)).isFalse();
    }

    private void startBookie(BookieId bookie) {
        members.put(
                bookie,
                StorageMember.newBuilder()
                        .setBookieId(bookie.getId())
                        .setZone(bookie.getId().substring(0, 1)));
        running.add(bookie);
        writable.add(bookie);
    }

    private void stopBookie(BookieId bookie) {
        running.remove(bookie);
        writable.remove(bookie);
    }

    private void replaceDisk(BookieId bookie) {
        stopBookie(bookie);
        members.remove(bookie);
        replaced.add(bookie);
    }

    private LedgerCopies createCopies() {
        List<StorageMember> reports =
                members.values().stream().map(StorageMember.Builder::build).toList();
        var topology = new StorageTopology(
                Maps.toMap(running, BookieId::getId),
                writable,
                members.keySet(),
                replaced,
                StorageZones.fromMembers(reports),
                Set.of());
        return new LedgerCopies(topology, reports, expiredReadOnly);
    }

    private static LedgerMetadata createClosedLedger(int entryCount) {
        return LedgerMetadataBuilder.create()
                .withId(LEDGER_ID)
                .withEnsembleSize(3)
                .withWriteQuorumSize(3)
                .withAckQuorumSize(2)
                .newEnsembleEntry(0, List.of(A, B, C))
                .withClosedState()
                .withLastEntryId(entryCount - 1L)
                .withLength(entryCount)
                .build();
    }
}
