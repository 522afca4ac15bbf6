package dev.tuvalu.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HedgeBudgetTest {
    private final HedgeBudget budget = new HedgeBudget(0);

    @Test
    void allowsTwentyHedgesPlusATenthOfTheCallsInEachSecond() {
        for (int call = 0; call < 1000; call++) {
            budget.recordCall(0);
        }
        assertThat(countGrantedHedges(999_999_999)).isEqualTo(120);
        assertThat(countGrantedHedges(1_000_000_000)).isEqualTo(20);
    }

    private long countGrantedHedges(long nowNanos) {
        return IntStream.range(0, 1000)
                .filter(attempt -> budget.tryAcquireHedge(nowNanos))
                .count();
    }
}
