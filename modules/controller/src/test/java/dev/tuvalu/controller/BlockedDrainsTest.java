package dev.tuvalu.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.controller.placement.PlannerFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BlockedDrainsTest {
    private final PlannerFixture fixture = new PlannerFixture(16, 16, 1);

    @Test
    void drainIsNotBlockedWhileItsSuccessorLoadsOtherShardsFirst() {
        fixture.addNodes("trainer", 3);
        fixture.converge();

        fixture.addNode("trainer-0").member.setDraining(true);
        fixture.addNode("trainer-1").member.setDraining(true);

        fixture.converge(() -> assertThat(listBlockedDrains()).isEmpty());
    }

    @Test
    void drainIsBlockedWhileANewStandbyCannotLoadOnItsFailingDisk() {
        fixture.addNodes("trainer", 2);
        fixture.converge();

        fixture.addNode("trainer-2").isDiskFailing = true;
        fixture.addNode("trainer-0").member.setDraining(true);
        fixture.planOnce();

        assertThat(listBlockedDrains()).containsExactly("trainer-0");
    }

    @Test
    void scorerIsNoSuccessorOfAHolder() {
        fixture.addNodes("trainer", 2);
        fixture.addNodes("replica", 2);
        fixture.addNode("replica-1").member.setScorer(true).setActiveRowLimit(100);
        fixture.converge();

        fixture.addNode("replica-0").member.setDraining(true);
        fixture.converge();

        assertThat(listBlockedDrains()).containsExactly("replica-0");
    }

    private List<String> listBlockedDrains() {
        return BlockedDrains.listNames(fixture.getPlacement(), fixture.listLiveNodes(), Duration.ofSeconds(1));
    }
}
