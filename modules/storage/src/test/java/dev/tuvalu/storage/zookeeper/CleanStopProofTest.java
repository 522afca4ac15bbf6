package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.tuvalu.storage.proto.CoordinatorStop;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stopped coordinator has the ID 0. */
class CleanStopProofTest {
    private static final long STOPPED_RUN_ID = 7;
    private static final long NOW_MILLIS = 100_000;
    private static final List<String> BOOKIE_IDS = List.of("a:1", "b:1", "c:1", "d:1");

    @Test
    void lastPartnerIsTheOnlyWitnessWhileACoordinatorIsAbsent() {
        long absentMillis = NOW_MILLIS - CleanStopProof.ABSENCE_TIMEOUT.toMillis();
        assertThat(CleanStopProof.chooseWitnesses(Map.of(1, absentMillis, 2, NOW_MILLIS), BOOKIE_IDS))
                .containsExactly("coordinator-2");
    }

    @Test
    void coordinatorBreaksOnlyATieOfTheStorageNodes() {
        Map<Integer, Long> activityMillis = Map.of(1, NOW_MILLIS, 2, NOW_MILLIS - 1);
        assertThat(CleanStopProof.chooseWitnesses(activityMillis, BOOKIE_IDS.subList(0, 3)))
                .containsExactly("a:1", "b:1", "c:1");
        assertThat(CleanStopProof.chooseWitnesses(activityMillis, BOOKIE_IDS))
                .containsExactly("a:1", "b:1", "c:1", "d:1", "coordinator-1");
    }

    @Test
    void coordinatorThatHasSeenAnotherRunDoesNotConfirm() {
        CleanStopProof proof = createProof(3, List.of("coordinator-1"));
        proof.recordCoordinator(1, STOPPED_RUN_ID + 1);
        assertThat(proof.isComplete()).isFalse();
        proof.recordCoordinator(1, STOPPED_RUN_ID);
        assertThat(proof.isComplete()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 0", "3, 2", "3, 3", "3, 4", "4, 3", "5, 0", "5, 4"})
    void everyProofIncludesANodeThatKnowsOfAnyEarlierRun(int serverCount, int storageCount) {
        Map<Integer, Long> activityMillis =
                IntStream.range(1, serverCount).boxed().collect(Collectors.toMap(id -> id, _ -> NOW_MILLIS));
        Set<String> peers = activityMillis.keySet().stream()
                .map(GuardedQuorumPeer::getNodeName)
                .collect(Collectors.toSet());
        List<String> bookieIds = BOOKIE_IDS.subList(0, storageCount);
        List<String> witnesses = CleanStopProof.chooseWitnesses(activityMillis, bookieIds);
        List<Set<String>> proofs = Sets.powerSet(Sets.union(peers, Set.copyOf(bookieIds))).stream()
                .filter(nodes -> isProof(serverCount, witnesses, nodes))
                .toList();
        Set<Set<String>> leaderQuorums =
                Sets.combinations(peers, Math.min(peers.size(), VotingGuard.getQuorumSize(serverCount)));

        assertThat(proofs).contains(peers).allSatisfy(proof -> {
            assertThat(proofs).noneMatch(earlier -> Collections.disjoint(proof, earlier));
            assertThat(leaderQuorums).noneMatch(earlier -> Collections.disjoint(proof, earlier));
        });
    }

    private static boolean isProof(int serverCount, List<String> witnesses, Set<String> nodes) {
        CleanStopProof proof = createProof(serverCount, witnesses);
        IntStream.range(1, serverCount)
                .filter(id -> nodes.contains(GuardedQuorumPeer.getNodeName(id)))
                .forEach(id -> proof.recordCoordinator(id, STOPPED_RUN_ID));
        BOOKIE_IDS.stream().filter(nodes::contains).forEach(proof::recordStorageNode);
        return proof.isComplete();
    }

    private static CleanStopProof createProof(int serverCount, List<String> witnesses) {
        return new CleanStopProof(
                serverCount,
                CoordinatorStop.newBuilder()
                        .setRunId(STOPPED_RUN_ID)
                        .addAllWitnesses(witnesses)
                        .build());
    }
}
