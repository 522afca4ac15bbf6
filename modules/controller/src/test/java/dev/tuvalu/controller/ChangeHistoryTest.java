package dev.tuvalu.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.ShardAssignment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeHistoryTest {
    private static final Member NODE = Member.newBuilder().setName("trainer-0").build();
    private static final Placement WITH_SLOW_NODE =
            Placement.newBuilder().addMembers(NODE.toBuilder().setSlow(true)).build();

    @Test
    void reportsNoRecoveryOfASlowNodeThatGoesMissing() {
        var next = Placement.newBuilder().setRecord(ClusterRecord.newBuilder().addMissingMembers(NODE));

        assertThat(listChanges(WITH_SLOW_NODE, next)).containsExactly("Missing: trainer-0");
    }

    @Test
    void reportsTheRecoveryOfASlowNode() {
        assertThat(listChanges(WITH_SLOW_NODE, Placement.newBuilder().addMembers(NODE)))
                .containsExactly("No longer slow: trainer-0");
    }

    @Test
    void namesTheDenseShard() {
        var shard = ShardAssignment.newBuilder().setOwner("a").build();
        var previous = Placement.newBuilder().addShards(shard).addShards(shard).build();
        Placement.Builder next = previous.toBuilder();
        next.getShardsBuilderList().forEach(moved -> moved.setOwner("b"));
        next.getRecordBuilder().addShardOutagesBuilder().setIndex(1);

        assertThat(listChanges(previous, next))
                .containsExactly(
                        "Unavailable: shard 1 (dense network)", "Shards moved from a to b: 0, 1 (dense network)");
    }

    @Test
    void attributesAnUnregisteredStorageNodeToAnOutageThatMostNodesReport() {
        Placement.Builder next = Placement.newBuilder();
        next.getRecordBuilder()
                .getStorageBuilder()
                .addNodesBuilder()
                .setName("storage-0")
                .setState("missing");

        assertThat(listChanges(Placement.getDefaultInstance(), next, 0, 20_000, 21_000))
                .containsExactly(
                        "Reported: no_controller, for about 20 s",
                        "Not registered since the coordinators' outage: storage-0");
        assertThat(listChanges(Placement.getDefaultInstance(), next, 0, 20_000)).containsExactly("Missing: storage-0");
    }

    private static List<String> listChanges(Placement previous, Placement.Builder next, long... outageMillis) {
        List<LiveNode> nodes = Arrays.stream(outageMillis)
                .mapToObj(millis -> new LiveNode(
                        HeartbeatRequest.newBuilder()
                                .setMember(NODE)
                                .setControllerOutageMillis(millis)
                                .build(),
                        Duration.ZERO,
                        false,
                        true))
                .toList();
        Plan plan = ChangeHistory.addChanges(previous, new Plan(next.build(), List.of()), nodes, 0);
        return Lists.transform(plan.placement().getRecord().getChangesList(), ClusterRecord.Change::getMessage);
    }
}
