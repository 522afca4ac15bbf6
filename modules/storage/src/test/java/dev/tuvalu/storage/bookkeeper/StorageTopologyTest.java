package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.storage.bookkeeper.StorageTopology.Relocation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;

class StorageTopologyTest {
    private static final BookieId A1 = BookieId.parse("a1");
    private static final BookieId A2 = BookieId.parse("a2");
    private static final BookieId B = BookieId.parse("b");
    private static final BookieId C = BookieId.parse("c");
    private static final BookieId MISSING = BookieId.parse("missing");
    private static final BookieId REPLACED = BookieId.parse("replaced");

    private final StorageTopology topology = new StorageTopology(
            Map.of(A1, "a", A2, "a", B, "b", C, "c"),
            Set.of(A1, A2, B, C),
            Set.of(A1, A2, B, C, MISSING),
            Set.of(REPLACED),
            StorageZones.NONE,
            Set.of());

    @Test
    void relocatesTheSecondCopyOfOneMachineOrOneBookie() {
        for (List<BookieId> ensemble : List.of(List.of(A1, B, A2), List.of(A1, B, A1))) {
            assertThat(topology.isMisplaced(ensemble, 2)).isTrue();
            assertThat(topology.planRelocation(1, ensemble, 2)).contains(new Relocation(2, C));
        }
    }

    @Test
    void relocatesTheCopyOfAReplacedDisk() {
        assertThat(topology.isMisplaced(List.of(A1, REPLACED, B), 2)).isTrue();
        assertThat(topology.planRelocation(1, List.of(A1, REPLACED, B), 2)).contains(new Relocation(1, C));
    }

    @Test
    void relocatesTheCopyOfAMissingMemberOnlyAfterTheRepairDelay() {
        assertThat(topology.isMisplaced(List.of(A1, MISSING, B), 2)).isFalse();
        assertThat(topology.planRelocation(1, List.of(A1, MISSING, B), 2)).isEmpty();
        assertThat(topology.addDeparting(Set.of(MISSING)).planRelocation(1, List.of(A1, MISSING, B), 2))
                .contains(new Relocation(1, C));
    }

    @Test
    void relocatesTheCopyOfABookieThatIsNoMember() {
        assertThat(topology.planRelocation(1, List.of(A1, BookieId.parse("unknown"), B), 2))
                .contains(new Relocation(1, C));
    }

    @Test
    void leavesTheCopyOfARunningMemberToItsDrain() {
        assertThat(topology.addDeparting(Set.of(B)).planRelocation(1, List.of(A1, B, MISSING), 2))
                .isEmpty();
    }
}
