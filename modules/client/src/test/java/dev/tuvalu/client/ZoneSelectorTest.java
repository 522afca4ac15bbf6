package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class ZoneSelectorTest {
    private final List<Endpoint> local = createEndpoints("a", 3);
    private final List<Endpoint> remote = createEndpoints("b", 6);
    private final List<Endpoint> all =
            Stream.concat(local.stream(), remote.stream()).toList();
    private final EndpointGroup group = new EndpointGroup(EndpointGroupTest.RUNTIME, all, all);

    @AfterEach
    void closeEndpoints() {
        all.forEach(Endpoint::close);
    }

    @RepeatedTest(10)
    void staysInTheZoneAlthoughUnusedReplicasSeemFaster() {
        local.forEach(endpoint -> endpoint.recordLatency((double) MILLISECONDS.toNanos(10)));

        assertThat(selectReplica("a", List.of())).isIn(local);
        assertThat(selectReplica("a", local.subList(0, 1))).isIn(local.subList(1, 3));
    }

    @RepeatedTest(10)
    void leavesAZoneWhoseReplicasAreSuspected() {
        local.forEach(Endpoint::markSuspected);

        assertThat(selectReplica("a", List.of())).isIn(remote);
    }

    @RepeatedTest(10)
    void leavesAZoneWhoseReplicasAreSlow() {
        local.forEach(endpoint -> endpoint.recordLatency((double) MILLISECONDS.toNanos(2000)));

        assertThat(selectReplica("a", List.of())).isIn(remote);
    }

    @RepeatedTest(10)
    void thirdAttemptAvoidsTheZoneOfTwoPendingOnes() {
        assertThat(selectReplica("a", local.subList(0, 2))).isIn(remote);
        assertThat(selectReplica("", remote.subList(0, 2))).isIn(local);
    }

    @Test
    void usesOtherZonesWhenItsOwnHasNoReplica() {
        assertThat(selectReplica("c", List.of())).isIn(all);
    }

    private @Nullable Endpoint selectReplica(String ownZone, List<Endpoint> pendingEndpoints) {
        return new ZoneSelector(ownZone).selectReplica(group, null, pendingEndpoints);
    }

    private static List<Endpoint> createEndpoints(String zone, int count) {
        List<Endpoint> endpoints =
                Stream.generate(EndpointGroupTest::createEndpoint).limit(count).toList();
        endpoints.forEach(endpoint -> endpoint.setZone(zone));
        return endpoints;
    }
}
