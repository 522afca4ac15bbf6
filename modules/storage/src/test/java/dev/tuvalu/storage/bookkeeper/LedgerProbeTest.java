package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerProbeTest {
    @ParameterizedTest
    @CsvSource({
        "ABSENT ABSENT, ABSENT",
        "UNREACHABLE ABSENT ABSENT, ABSENT",
        "ABSENT UNREACHABLE UNREACHABLE, UNREACHABLE",
        "UNREACHABLE UNREACHABLE UNREACHABLE, UNREACHABLE",
        "PRESENT, PRESENT",
        "ABSENT ABSENT PRESENT, PRESENT"
    })
    void ledgerIdIsUnusedOnlyIfAQuorumHasNoEntryAndNoBookieHasOne(String responses, EntryState expectedState)
            throws Exception {
        var states = new LinkedBlockingQueue<>(Splitter.on(' ')
                .splitToStream(responses)
                .map(EntryState::valueOf)
                .toList());

        assertThat(LedgerProbe.combineStates(states, /* bookieCount= */ 3, /* quorumSize= */ 2))
                .isEqualTo(expectedState);
    }
}
