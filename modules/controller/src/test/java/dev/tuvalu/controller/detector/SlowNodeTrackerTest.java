package dev.tuvalu.controller.detector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SlowNodeTrackerTest {
    private final SlowNodeTracker tracker = new SlowNodeTracker();
    private Set<String> names = Set.of("a", "b", "c");
    private int spareCount = 1;
    private long nowMillis = -7_000;

    @Test
    void probationDoublesWithEachRecurrence() {
        for (long probationMillis : List.of(15_000, 30_000)) {
            assertThat(runFor(30_000, "a")).containsExactly("a");
            assertThat(runFor(probationMillis - 100)).containsExactly("a");
            assertThat(runFor(200)).isEmpty();
        }
    }

    @Test
    void lateNodeReplacesOnlyANodeThatHasRecovered() {
        assertThat(runFor(3_000, "a", "b")).containsExactly("a");
        assertThat(runFor(2_900, "b")).containsExactly("a");
        assertThat(runFor(200, "b")).containsExactly("b");
    }

    @Test
    void probationEndsEarlyWithoutSpareCapacity() {
        runFor(1_000, "a");
        spareCount = 0;

        assertThat(runFor(3_100, "b")).isEmpty();
    }

    @Test
    void onlyNodeIsNeverSlow() {
        names = Set.of("a");

        assertThat(runFor(3_000, "a")).isEmpty();
    }

    private Set<String> runFor(long durationMillis, String... lateNames) {
        Set<String> slowNames = Set.of();
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 50) {
            slowNames = tracker.updateSlowNames(
                    names,
                    Maps.toMap(List.of(lateNames), _ -> FailureReason.LATE_RESPONSES),
                    new SpareCapacity(0, spareCount, false),
                    nowMillis * 1_000_000);
        }
        return slowNames;
    }
}
