package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.storage.bookkeeper.StorageTopology.Relocation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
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
    void retriesOfARebuildRotateAmongTheOtherTargets() {
        List<BookieId> ensemble = List.of(B, REPLACED, MISSING);

        List<Relocation> relocations = LongStream.range(0, 5)
                .mapToObj(retryCount ->
                        topology.planRelocation(1, ensemble, 2, retryCount).orElseThrow())
                .toList();

        assertThat(topology.planRelocation(1, ensemble, 2)).contains(relocations.getFirst());
        assertThat(relocations.subList(0, 3))
                .containsExactlyInAnyOrder(new Relocation(1, A1), new Relocation(1, A2), new Relocation(1, C));
        assertThat(relocations.subList(3, 5)).isEqualTo(relocations.subList(1, 3));
    }

    @Test
    void plansNoRetryWithoutASecondTargetOrForARunningCopy() {
        assertThat(topology.planRelocation(1, List.of(A1, REPLACED, B), 2, /* retryCount= */ 1))
                .isEmpty();
        assertThat(topology.planRelocation(1, List.of(A1, A2, MISSING), 2, /* retryCount= */ 0))
                .isPresent();
        assertThat(topology.planRelocation(1, List.of(A1, A2, MISSING), 2, /* retryCount= */ 1))
                .isEmpty();
    }

    @Test
    void leavesTheCopyOfARunningMemberToItsDrain() {
        assertThat(topology.addDeparting(Set.of(B)).planRelocation(1, List.of(A1, B, MISSING), 2))
                .isEmpty();
    }
}
