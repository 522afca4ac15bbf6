package dev.tuvalu.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.ShardAssignment;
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

    private static List<String> listChanges(Placement previous, Placement.Builder next) {
        Plan plan = ChangeHistory.addChanges(previous, new Plan(next.build(), List.of()), 0);
        return Lists.transform(plan.placement().getRecord().getChangesList(), ClusterRecord.Change::getMessage);
    }
}
