package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.core.proto.Role;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExpiryTest {
    private static final ClusterSpec SHORT_TTL = ClusterSpec.DEFAULT.withOverrides("feature_defaults.ttl=5s");

    @Test
    void massExpiryEmptiesEveryCopyAfterTheTtlAndNotBefore() {
        var scenario = Scenario.startIdle(SHORT_TTL);
        scenario.trainRange(0, 10_000);

        scenario.simulator.runFor(ofMillis(4500));
        assertThat(scenario.cluster.listNodes(Role.REPLICA)).allMatch(replica -> Scenario.countRows(replica) == 40_000);
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(scenario.cluster.listNodes(Role.REPLICA)).allMatch(replica -> Scenario.countRows(replica) == 0);
        scenario.verifyConvergence();
    }

    @Test
    void rowsExpireWithinASixteenthOfTheirTtl() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("feature_defaults.ttl=20s"));
        scenario.trainRange(0, 5000);

        scenario.simulator.runFor(ofMillis(19_900));
        assertThat(scenario.cluster.listNodes(Role.REPLICA)).allMatch(replica -> Scenario.countRows(replica) == 20_000);
        scenario.simulator.runFor(ofMillis(100 + 1250));

        assertThat(scenario.cluster.listNodes(Role.REPLICA)).allMatch(replica -> Scenario.countRows(replica) == 0);
    }

    @Test
    void rowCountStaysFlatUnderAStreamOfNewIds() {
        var scenario = Scenario.startIdle(SHORT_TTL);

        for (int second = 0; second < 25; second++) {
            scenario.sendBatch(
                    LongStream.range(100L * second, 100L * (second + 1)).toArray());
            scenario.simulator.runFor(ofSeconds(1));
            assertThat(Scenario.countRows(scenario.cluster.drawNode(Role.REPLICA)))
                    .isLessThanOrEqualTo(4 * 100 * 7);
        }
        scenario.verifyConvergence();
    }

    @Test
    void idsThatReturnAroundTheirExpiryEitherContinueOrStartAfresh() {
        var scenario = Scenario.startIdle(SHORT_TTL);
        int idCount = 400;
        scenario.trainRange(0, idCount);
        scenario.simulator.runFor(ofSeconds(5));

        // One ID returns in about every step, throughout the scan that expires the others.
        var eventCounts = new TreeSet<Long>();
        for (long id = 0; id < idCount / 4; id++) {
            Token token = scenario.sendBatch(id);
            eventCounts.add(scenario.readClip(scenario.cluster.getNode("trainer-0"), id, token)
                    .getEventCounts(0));
        }

        assertThat(eventCounts).containsExactly(1L, 2L);
        scenario.verifyConvergence();
    }

    @ParameterizedTest
    @EnumSource(names = {"TRAINER", "INGEST"})
    void outageLongerThanTheTtlExpiresNothing(Role role) {
        var scenario = Scenario.startIdle(SHORT_TTL);
        scenario.trainRange(7, 8);

        scenario.crashNodes(role);
        scenario.simulator.runFor(ofSeconds(30));
        scenario.restartNodes(role);

        Token token = scenario.sendBatch(7);
        scenario.cluster.runUntil(
                "the batch is trained", () -> scenario.cluster.getHistory().isTrained(token), Scenario.TIMEOUT);
        SimulatedNode trainer = scenario.cluster.getNode("trainer-0");
        // A restarted trainer has no proof of its freshness yet.
        var request = RowsRequest.newBuilder()
                .setFeature("clip")
                .addIds(7)
                .setMinToken(token.encode())
                .setMaxWaitMs(5000)
                .setAllowStale(role == Role.TRAINER);
        var immediateRead = scenario.cluster.getClient().getRows(trainer, request.build());
        scenario.cluster.runUntil("the trainer is ready", trainer::isReady, ofMillis(200));

        assertThat(scenario.readClip(trainer, 7, token).getEventCounts(0)).isEqualTo(2);
        assertThat(scenario.cluster.awaitResult(immediateRead, Scenario.TIMEOUT).getEventCounts(0))
                .isEqualTo(2);
    }

    @Test
    void ingestOutageDoesNotCountTowardTheTtlOfAnIdleRow() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("feature_defaults.ttl=20s"));
        scenario.trainRange(7, 8);

        scenario.crashNodes(Role.INGEST);
        scenario.simulator.runFor(ofSeconds(30));
        scenario.restartNodes(Role.INGEST);
        scenario.trainRange(8, 9);
        scenario.simulator.runFor(ofSeconds(5));

        assertThat(scenario.cluster.listNodes(Role.REPLICA)).allMatch(replica -> Scenario.countRows(replica) == 8);
    }

    @Test
    void everyRowExpiresOnTimeWhileTheOwnersChangeMoreOftenThanAScanCompletes() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("feature_defaults.ttl=240s"));
        scenario.trainRange(0, 2000);
        scenario.simulator.runFor(ofSeconds(235));

        for (int round = 0; round < 5; round++) {
            var trainer = scenario.cluster
                    .getNode(scenario.cluster.getView().getShard(0).getOwner())
                    .getProcess();
            trainer.pause();
            scenario.simulator.runFor(ofMillis(1500));
            trainer.resume();
            scenario.simulator.runFor(ofMillis(2500));
        }

        assertThat(scenario.cluster.listNodes(Role.REPLICA)).allMatch(replica -> Scenario.countRows(replica) == 0);
    }

    @Test
    void backlogExpiresIdleRowsButNoRowWhoseEventIsWaiting() {
        var scenario =
                Scenario.startIdle(SHORT_TTL.withOverrides("trainer.step_size=3KiB", "trainer.step_interval=200ms"));
        SimulatedNode trainer = scenario.cluster.getNode("trainer-0");
        long activeId = -1;
        long idleId = -2;
        scenario.trainRange(idleId, activeId + 1);

        Token token = Token.EMPTY;
        for (int second = 0; second < 25; second++) {
            // A burst, and then slightly more than the trainers' rate.
            for (int batch = 0; batch < (second == 0 ? 200 : 20); batch++) {
                long firstId = 10_000L * second + 25L * batch;
                scenario.sendBatch(LongStream.range(firstId, firstId + 25).toArray());
            }
            token = token.merge(scenario.sendBatch(activeId));
            scenario.simulator.runFor(ofSeconds(1));
        }

        Token lastToken = token;
        assertThat(scenario.cluster.getHistory().isTrained(lastToken)).isFalse();
        assertThat(scenario.readClip(trainer, idleId, Token.EMPTY).getPresent(0))
                .isFalse();
        scenario.cluster.runUntil(
                "the backlog is trained", () -> scenario.cluster.getHistory().isTrained(lastToken), Scenario.TIMEOUT);
        assertThat(scenario.readClip(trainer, activeId, lastToken).getEventCounts(0))
                .isEqualTo(26);
    }

    @Test
    void shortBacklogExpiresNoRowWhoseEventArrivedJustBeforeAShortTtl() {
        var scenario =
                Scenario.startIdle(SHORT_TTL.withOverrides("trainer.step_size=3KiB", "trainer.step_interval=200ms"));
        long activeId = -1;
        scenario.trainRange(activeId, activeId + 1);
        scenario.simulator.runFor(ofMillis(4300));

        scenario.sendBatch(LongStream.range(0, 500).toArray());
        Token token = scenario.sendBatch(activeId);
        scenario.simulator.runFor(ofMillis(2500));

        assertThat(scenario.readClip(scenario.cluster.getNode("trainer-0"), activeId, token)
                        .getEventCounts(0))
                .isEqualTo(2);
    }

    @Test
    void rowCapacityEvictsIdleRowsAndKeepsAnActiveOne() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("table.max_rows=2000"));
        long activeId = -1;

        for (int round = 0; round < 50; round++) {
            scenario.sendBatch(activeId);
            scenario.trainRange(50L * round, 50L * (round + 1));
            scenario.simulator.runFor(ofMillis(300));
            assertThat(Scenario.countRows(scenario.cluster.drawNode(Role.REPLICA)))
                    .isLessThanOrEqualTo(2000);
        }

        assertThat(scenario.readClip(scenario.cluster.getNode("trainer-0"), activeId, Token.EMPTY)
                        .getEventCounts(0))
                .isEqualTo(50);
        scenario.verifyConvergence();
    }
}
