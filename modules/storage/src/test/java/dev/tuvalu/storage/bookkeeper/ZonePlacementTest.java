package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tuvalu.storage.bookkeeper.StorageTopology.Relocation;
import dev.tuvalu.storage.proto.StorageMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;

/** A bookie's zone is the first letter of its ID, except that "x" stands for none. Each has its own machine. */
class ZonePlacementTest {
    private static final Set<BookieId> MEMBERS = Set.copyOf(parseIds("a1 a2 a3 b1 b2 c1 c2"));

    private final MachineAwarePlacement placement = new MachineAwarePlacement();

    @Test
    void everyQuorumOfEveryNewOrChangedEnsembleSpansTwoZones() throws Exception {
        placement.setZones(createZones(MEMBERS));
        for (Set<BookieId> writable : Sets.powerSet(MEMBERS)) {
            placement.onClusterChanged(writable, Set.of());
            int zoneCount = collectZones(writable).size();
            assertThat(placement.canPlaceLedger()).as("%s", writable).isEqualTo(writable.size() >= 3 && zoneCount >= 2);
            if (!placement.canPlaceLedger()) {
                continue;
            }
            int ackQuorum = placement.chooseAckQuorum().orElseThrow();
            List<BookieId> ensemble =
                    placement.newEnsemble(3, 3, ackQuorum, Map.of(), Set.of()).getResult();
            assertThat(collectZones(Set.copyOf(ensemble))).hasSize(zoneCount);
            assertQuorumsSpanTwoZones(ensemble, ackQuorum);
            for (BookieId failed : ensemble) {
                var changed = new ArrayList<>(ensemble);
                try {
                    changed.set(
                            ensemble.indexOf(failed),
                            placement.chooseReplacement(ensemble, failed, Set.of(failed), ackQuorum));
                } catch (BKNotEnoughBookiesException _) {
                    assertThat(Sets.difference(writable, Set.copyOf(ensemble)))
                            .noneMatch(spare -> getZone(spare).equals(getZone(failed)));
                }
                assertQuorumsSpanTwoZones(changed, ackQuorum);
            }
        }
    }

    @Test
    void bookieThatIsNotYetAKnownMemberGetsNoCopy() {
        placement.setZones(createZones(Set.copyOf(parseIds("a1 b1"))));
        placement.onClusterChanged(Set.copyOf(parseIds("a1 b1 a2")), Set.of());

        assertThatThrownBy(() -> placement.newEnsemble(3, 3, 2, Map.of(), Set.of()))
                .isInstanceOf(BKNotEnoughBookiesException.class);
    }

    @Test
    void oneZoneAndNodesWithoutAZoneKeepTheQuorumOfTwo() {
        for (String ids : List.of("a1 a2 a3", "a1 a2 x1", "a1 b1 x1", "x1 x2 x3")) {
            placement.setZones(createZones(Set.copyOf(parseIds(ids))));
            placement.onClusterChanged(Set.copyOf(parseIds(ids)), Set.of());

            assertThat(placement.chooseAckQuorum()).as(ids).hasValue(2);
        }
    }

    @Test
    void writerLeavesALedgerThatIsOlderThanTheZonesOrThanAZonesReturn() {
        placement.setZones(createZones(MEMBERS));
        placement.onClusterChanged(Set.copyOf(parseIds("a1 a2 b1")), Set.of());
        assertThat(placement.needsMoreZones(parseIds("a1 a2 b1"), 2)).isTrue();
        assertThat(placement.needsMoreZones(parseIds("a1 a2 b1"), 3)).isFalse();

        placement.onClusterChanged(MEMBERS, Set.of());

        assertThat(placement.needsMoreZones(parseIds("a1 a2 b1"), 3)).isTrue();
        assertThat(placement.needsMoreZones(parseIds("a1 b1 c1"), 2)).isFalse();
    }

    @Test
    void relocationsEndInAsManyZonesAsRunAndNeverLeaveARunningZone() {
        for (Set<BookieId> running : Sets.powerSet(MEMBERS)) {
            StorageTopology topology = createTopology(running).addDeparting(Sets.difference(MEMBERS, running));
            for (Set<BookieId> initial : Sets.combinations(MEMBERS, 3)) {
                List<BookieId> ensemble = new ArrayList<>(initial);
                for (int moveCount = 0; topology.isMisplaced(ensemble, 2); moveCount++) {
                    assertThat(moveCount).as("%s on %s", initial, running).isLessThan(5);
                    Set<String> zonesBefore = collectZones(Sets.intersection(Set.copyOf(ensemble), running));
                    Relocation relocation =
                            topology.planRelocation(1, ensemble, 2).orElseThrow();
                    ensemble.set(relocation.index(), relocation.target());
                    assertThat(collectZones(Sets.intersection(Set.copyOf(ensemble), running)))
                            .as("%s to %s on %s", initial, ensemble, running)
                            .containsAll(zonesBefore);
                    assertThat(collectZones(Set.copyOf(ensemble))).hasSizeGreaterThan(1);
                }
                if (running.containsAll(initial)) {
                    assertThat(collectZones(Set.copyOf(ensemble))).isEqualTo(collectZones(running));
                }
            }
        }
    }

    @Test
    void copyOfALostZoneMovesOnlyOnceItsNodeIsDeparting() {
        StorageTopology topology = createTopology(Set.copyOf(parseIds("a1 a2 b1")));
        List<BookieId> ensemble = parseIds("a1 b1 c1");
        assertThat(topology.planRelocation(1, ensemble, 2)).isEmpty();

        Optional<Relocation> relocation =
                topology.addDeparting(Set.copyOf(parseIds("c1"))).planRelocation(1, ensemble, 2);

        assertThat(relocation).contains(new Relocation(2, BookieId.parse("a2")));
    }

    @Test
    void zoneIsExposedIfItHasEveryRunningCopyOrTheQuorumOfAnOpenLedger() {
        StorageTopology topology = createTopology(Set.copyOf(parseIds("a1 a2 b1 c1")));

        assertThat(topology.findExposedZones(createOpenLedger("a1 a2 b1", 2))).containsExactly("a");
        assertThat(topology.findExposedZones(createOpenLedger("a1 a2 b2", 3))).containsExactly("a");
        assertThat(topology.findExposedZones(createOpenLedger("a1 a2 b1", 3))).isEmpty();
        assertThat(topology.findExposedZones(createOpenLedger("a1 b1 c2", 2))).isEmpty();
    }

    private static void assertQuorumsSpanTwoZones(List<BookieId> ensemble, int ackQuorum) {
        assertThat(ensemble).doesNotHaveDuplicates();
        assertThat(Sets.combinations(Set.copyOf(ensemble), ackQuorum))
                .allMatch(quorum -> collectZones(quorum).size() >= 2);
    }

    private static LedgerMetadata createOpenLedger(String ensemble, int ackQuorum) {
        return LedgerMetadataBuilder.create()
                .withId(1)
                .withEnsembleSize(3)
                .withWriteQuorumSize(3)
                .withAckQuorumSize(ackQuorum)
                .withDigestType(DigestType.CRC32C)
                .withPassword(new byte[0])
                .newEnsembleEntry(0, parseIds(ensemble))
                .build();
    }

    private static StorageTopology createTopology(Set<BookieId> running) {
        return new StorageTopology(
                Maps.toMap(running, BookieId::getId), running, MEMBERS, Set.of(), createZones(MEMBERS), Set.of());
    }

    private static StorageZones createZones(Set<BookieId> members) {
        return StorageZones.fromMembers(members.stream()
                .map(bookie -> StorageMember.newBuilder()
                        .setBookieId(bookie.getId())
                        .setZone(getZone(bookie))
                        .build())
                .toList());
    }

    private static Set<String> collectZones(Set<BookieId> bookies) {
        return bookies.stream().map(ZonePlacementTest::getZone).collect(Collectors.toSet());
    }

    private static String getZone(BookieId bookie) {
        return bookie.getId().substring(0, 1).replace("x", "");
    }

    private static List<BookieId> parseIds(String ids) {
        return Stream.of(ids.split(" ")).map(BookieId::parse).toList();
    }
}
