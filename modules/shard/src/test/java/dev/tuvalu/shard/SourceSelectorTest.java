package dev.tuvalu.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceSelectorTest {
    private long nowNanos;
    private final SourceSelector selector = new SourceSelector(() -> nowNanos);

    @BeforeEach
    void setRoute() {
        selector.updateRoute(new FollowRoute("owner", List.of("parent", "relay", "owner"), List.of()));
        selector.selectSource();
    }

    @Test
    void returnsToThePreferredSourceAfterItsPenalty() {
        selector.penalizeSource();
        selector.selectSource();
        assertThat(selector.getSource()).isEqualTo("relay");

        nowNanos += Duration.ofSeconds(3).toNanos();
        selector.selectSource();

        assertThat(selector.getSource()).isEqualTo("parent");
    }

    @Test
    void leavesASourceThatStaysSlowAtDoublingIntervals() {
        var changeSeconds = new ArrayList<Integer>();
        for (int second = 0; second < 30; second++) {
            nowNanos = Duration.ofSeconds(second).toNanos();
            if (selector.recordSlowSource()) {
                changeSeconds.add(second);
            }
        }

        assertThat(changeSeconds).containsExactly(0, 1, 3, 7, 15, 23);
    }

    @Test
    void stallTimeoutGrowsWithStallsAndReturnsWithFastResponses() {
        Duration initialTimeout = selector.getStallTimeout();

        assertThat(selector.recordStall()).isFalse();
        assertThat(selector.recordStall()).isTrue();
        assertThat(selector.getStallTimeout()).isEqualTo(initialTimeout.multipliedBy(4));
        for (int response = 0; response < 11; response++) {
            selector.recordResponse(0);
        }

        assertThat(selector.getStallTimeout()).isEqualTo(initialTimeout);
    }
}
