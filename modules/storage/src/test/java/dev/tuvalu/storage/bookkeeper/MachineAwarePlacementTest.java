package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class MachineAwarePlacementTest {
    private static final BookieId A1 = createBookieId("rack 1/a");
    private static final BookieId A2 = createBookieId("rack 1/a");
    private static final BookieId B = createBookieId("::1");
    private static final BookieId C = BookieId.parse("10.0.0.3:3181");
    private static final BookieId D = createBookieId("d");

    private final MachineAwarePlacement placement = new MachineAwarePlacement();

    @RepeatedTest(20)
    void choosesOneBookiePerMachine() throws Exception {
        placement.onClusterChanged(Set.of(A1, A2, B, C), Set.of());
        assertThat(chooseEnsemble()).hasSize(3).contains(B, C);
    }

    @Test
    void refusesFewerMachinesThanCopiesAndIgnoresReadOnlyBookies() {
        placement.onClusterChanged(Set.of(A1, A2, B), Set.of(C));
        assertThatThrownBy(this::chooseEnsemble).isInstanceOf(BKNotEnoughBookiesException.class);
    }

    @RepeatedTest(20)
    void usesASuspectedBookieOnlyWithoutAnAlternative() throws Exception {
        placement.setSuspectedBookies(Set.of(B), Set.of());
        placement.onClusterChanged(Set.of(A1, B, C, D), Set.of());
        assertThat(chooseEnsemble()).containsExactlyInAnyOrder(A1, C, D);
        placement.onClusterChanged(Set.of(A1, B, C), Set.of());
        assertThat(chooseEnsemble()).contains(B);
    }

    @RepeatedTest(20)
    void replacementAvoidsTheMachinesOfTheRemainingCopies() throws Exception {
        placement.onClusterChanged(Set.of(A1, A2, B, C, D), Set.of());
        assertThat(placement
                        .replaceBookie(3, 3, 2, Map.of(), List.of(A1, B, C), C, Set.of())
                        .getResult())
                .isEqualTo(D);
    }

    @RepeatedTest(20)
    void secondReplacementAvoidsTheMachineOfTheFirst() throws Exception {
        BookieId lost = createBookieId("lost");
        placement.onClusterChanged(Set.of(A1, A2, B, D), Set.of());
        assertThat(placement
                        .replaceBookie(3, 3, 2, Map.of(), List.of(B, C, lost), lost, Set.of(C, lost, A1))
                        .getResult())
                .isEqualTo(D);
    }

    private List<BookieId> chooseEnsemble() throws BKNotEnoughBookiesException {
        return placement.newEnsemble(3, 3, 2, Map.of(), Set.of()).getResult();
    }

    private static BookieId createBookieId(String machine) {
        return BookieId.parse(MachineAwarePlacement.generateBookieId(machine));
    }
}
