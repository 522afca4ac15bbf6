package dev.tuvalu.shard.replication;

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
        selector.updateRoute(new FollowRoute("owner", List.of("parent", "relay", "owner"), true, List.of(), false));
        selector.selectSource(selector.findBestSource());
    }

    @Test
    void returnsToThePreferredSourceAfterItsPenalty() {
        selector.penalizeSource();
        selector.selectSource(selector.findBestSource());
        assertThat(selector.getSource()).isEqualTo("relay");

        nowNanos += Duration.ofSeconds(3).toNanos();
        selector.selectSource(selector.findBestSource());

        assertThat(selector.getSource()).isEqualTo("parent");
    }

    @Test
    void leavesASourceThatStaysSlowAtDoublingIntervals() {
        var changeSeconds = new ArrayList<Integer>();
        for (int second = 0; second < 30; second++) {
            nowNanos = Duration.ofSeconds(second).toNanos();
            if (selector.getChangeDelay().isZero()) {
                selector.recordLateStep();
                changeSeconds.add(second);
            }
        }

        assertThat(changeSeconds).containsExactly(0, 1, 3, 7, 15, 23);
    }

    @Test
    void timelyStepAllowsTheNextChangeAtOnce() {
        selector.recordLateStep();
        assertThat(selector.getChangeDelay()).isPositive();

        selector.recordTimelyStep();

        assertThat(selector.getChangeDelay()).isZero();
    }

    @Test
    void fallbackFollowerThatBecomesAChildOfTheOwnerNeedsANewStream() {
        for (int source = 0; source < 2; source++) {
            selector.penalizeSource();
            selector.selectSource(selector.findBestSource());
        }
        assertThat(selector.isFallback()).isTrue();

        selector.updateRoute(new FollowRoute("owner", List.of("owner", "relay"), false, List.of(), false));

        assertThat(selector.findBetterSource()).contains("owner");
    }

    @Test
    void workingSourceOutsideTheRouteIsNotLeftForTheLastResort() {
        selector.selectSource("previous-parent");
        assertThat(selector.findBetterSource()).contains("parent");

        selector.penalizeNode("parent");
        selector.penalizeNode("relay");

        assertThat(selector.findBetterSource()).isEmpty();
    }
}
