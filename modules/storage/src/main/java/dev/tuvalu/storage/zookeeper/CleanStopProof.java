package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.proto.CoordinatorStop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Proves that a coordinator's disk has every write that it ever acknowledged. A {@link CoordinatorStop} shows that this held
 * when one run stopped, but a volume snapshot has that file too. Other nodes must therefore confirm that no run has started
 * since. A confirmation is durable before it is sent, and a node confirms only one successor of a stopped run.
 *
 * <p>Of {@code n} coordinators, a quorum has {@code q}. A run acknowledges or votes only after one of these:
 *
 * <pre>
 *                             the run is registered at
 * 1 catching up with a leader q other coordinators
 * 2 comparing all disks       all other coordinators
 * 3 a proof by coordinators   all other coordinators, which confirm
 * 4 a proof by witnesses      q - 1 other coordinators and a majority of the stop's witnesses, which confirm
 * </pre>
 *
 * <p>Suppose that a run has followed the stop, and the disk is then rolled back. Proof 3 asks every coordinator, so it meets that
 * run. The {@code q - 1} coordinators of proof 4 intersect the {@code q} or more of 1 to 3, because there are only {@code n - 1}
 * others. They need not intersect those of another proof 4, but the two majorities of witnesses do.
 *
 * <p>That requires a witness whose own disk was not rolled back too, so no witness is on the coordinator's machine. Performs no
 * I/O; not thread-safe. See journal/clean-stops.md.
 */
final class CleanStopProof {
    /** A coordinator whose counter has been unchanged for this long is absent. */
    static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(5);

    private final int serverCount;
    private final CoordinatorStop stop;
    private final Set<Integer> confirmingServerIds = new HashSet<>();
    private final Set<String> confirmingNames = new HashSet<>();

    CleanStopProof(int serverCount, CoordinatorStop stop) {
        this.serverCount = serverCount;
        this.stop = stop;
    }

    /**
     * Returns the witnesses for a stop. If the quorum cannot spare this coordinator, its partners are known, and one of them
     * suffices. Otherwise any coordinator may be the one that does not return, so storage nodes decide, and a coordinator
     * breaks their tie.
     *
     * @param activityMillis when each other coordinator last advanced its counter, by server ID
     * @param bookieIds the storage nodes on other machines
     */
    static List<String> chooseWitnesses(Map<Integer, Long> activityMillis, List<String> bookieIds) {
        if (activityMillis.isEmpty()) {
            return List.of();
        }
        long minActiveMillis = Collections.max(activityMillis.values()) - ABSENCE_TIMEOUT.toMillis();
        long activeCount = activityMillis.values().stream()
                .filter(millis -> millis > minActiveMillis)
                .count();
        boolean isSpare = activeCount >= VotingGuard.getQuorumSize(activityMillis.size() + 1);
        List<String> witnesses = new ArrayList<>(isSpare ? bookieIds : List.of());
        if (witnesses.size() % 2 == 0) {
            int serverId = Collections.max(activityMillis.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            witnesses.add(GuardedQuorumPeer.getNodeName(serverId));
        }
        return witnesses;
    }

    static List<String> listStorageWitnesses(CoordinatorStop stop) {
        return stop.getWitnessesList().stream()
                .filter(witness -> !witness.matches("coordinator-\\d+"))
                .toList();
    }

    CoordinatorStop getStop() {
        return stop;
    }

    /** The coordinator has registered this run directly after the run {@code previousRunId}. */
    void recordCoordinator(int serverId, long previousRunId) {
        if (previousRunId == stop.getRunId()) {
            confirmingServerIds.add(serverId);
            confirmingNames.add(GuardedQuorumPeer.getNodeName(serverId));
        }
    }

    void recordStorageNode(String bookieId) {
        confirmingNames.add(bookieId);
    }

    boolean isComplete() {
        long witnessCount = stop.getWitnessesList().stream()
                .filter(confirmingNames::contains)
                .count();
        return confirmingServerIds.size() == serverCount - 1
                || (confirmingServerIds.size() >= VotingGuard.getQuorumSize(serverCount) - 1
                        && witnessCount > stop.getWitnessesCount() / 2);
    }
}
