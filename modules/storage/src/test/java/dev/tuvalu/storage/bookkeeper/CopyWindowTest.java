package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CopyWindowTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(3);

    private final CopyWindow window = new CopyWindow();

    @Test
    void growsWhileRoundsAreTimelyAndReturnsToSingleEntriesUnderLoad() {
        recordRounds(100, 1_000, ROUND_TRIP);
        assertThat(window.getEntryCount()).isEqualTo(CopyWindow.MAX_ENTRY_COUNT);

        recordRounds(5, 1_000, CopyWindow.MAX_ROUND_DURATION.plusMillis(1));
        assertThat(window.getEntryCount()).isOne();
    }

    @Test
    void largeEntriesLimitTheWindow() {
        recordRounds(100, CopyWindow.MAX_ROUND_BYTES / 4, ROUND_TRIP);
        assertThat(window.getEntryCount()).isEqualTo(4);

        recordRounds(1, 4 * CopyWindow.MAX_ROUND_BYTES, ROUND_TRIP);
        assertThat(window.getEntryCount()).isOne();
    }

    private void recordRounds(int roundCount, long entryBytes, Duration duration) {
        for (int round = 0; round < roundCount; round++) {
            window.recordRound(entryBytes, duration);
        }
    }
}
