package dev.tuvalu.controller.detector;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.placement.PlacementQueries;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.WriterLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the detector on the heartbeats of 15 trainers in three zones, with the times and loads of the peak. A trainer without
 * work looks healthy, and the working ones share the load evenly.
 */
final class WorkTimesTest {
    private static final int OBSERVER_COUNT = 4;
    private static final int HEALTHY_APPEND_MICROS = 8_000;
    private static final int HEALTHY_PROBE_MICROS = 4_000;

    private static final class Trainer {
        final Member member;
        int appendMicros = HEALTHY_APPEND_MICROS;
        int probeMicros = HEALTHY_PROBE_MICROS;
        int idleProbeMicros = HEALTHY_PROBE_MICROS;
        double workFactor = 1;
        Duration uptime = Duration.ofHours(1);
        boolean isSlow;
        int markCount;

        Trainer(int index) {
            member = PlacementQueries.createMember("trainer-" + index).toBuilder()
                    .setZone("zone-" + index % 3)
                    .build();
        }

        void withholdCpu() {
            appendMicros = 40_000;
            probeMicros = 12_000;
        }

        /** Sets the times of a healthy trainer whose round trips take 5 ms more than its peers'. */
        void addDistance() {
            appendMicros = HEALTHY_APPEND_MICROS + 5_000;
            probeMicros = HEALTHY_PROBE_MICROS + 5_000;
            idleProbeMicros = probeMicros;
        }
    }

    private final FailureDetector detector = new FailureDetector(ControllerSettings.fromConfig(ConfigFactory.load()));
    private final List<Trainer> trainers =
            new ArrayList<>(IntStream.range(0, 15).mapToObj(Trainer::new).toList());
    private final List<Member> missingMembers = new ArrayList<>();
    private int totalCpuPercent = 15 * 55;
    private long totalByteRate = 15 * (5 << 20);
    private long nowMillis = -7_000;

    @Test
    void aThirdOfTheTrainersLoseTheirWorkWithin3Seconds() {
        trainers.subList(0, 5).forEach(Trainer::withholdCpu);

        assertThat(runFor(3)).isEqualTo(listNames(0, 5));
        assertThat(runFor(100)).isEqualTo(listNames(0, 5));
    }

    @Test
    void trainerThatLooksHealthyOnlyWhileIdleRarelyRegainsItsWork() {
        trainers.getFirst().withholdCpu();

        runFor(15 * 60);

        assertThat(trainers.getFirst().markCount).isEqualTo(4);
    }

    @Test
    void trainerStaysSlowWhileItsProbesAreSlowerThanThoseOfWorkingPeers() {
        trainers.getFirst().withholdCpu();
        trainers.getFirst().idleProbeMicros = 9_000;

        assertThat(runFor(300)).isEqualTo(listNames(0, 1));
        assertThat(trainers.getFirst().markCount).isEqualTo(1);
    }

    @Test
    void distantTrainerRegainsItsWorkAfterAnotherSymptom() {
        Trainer distant = trainers.getFirst();
        distant.addDistance();
        assertThat(runFor(30)).isEmpty();
        distant.appendMicros = 2_000_000;
        assertThat(runFor(3)).isEqualTo(listNames(0, 1));

        distant.addDistance();

        assertThat(runFor(125)).isEmpty();
    }

    @Test
    void distantTrainerRegainsItsWorkWithin8MinutesOfSlowWork() {
        Trainer distant = trainers.getFirst();
        distant.addDistance();
        distant.withholdCpu();
        assertThat(runFor(3)).isEqualTo(listNames(0, 1));

        distant.addDistance();

        assertThat(runFor(8 * 60)).isEmpty();
    }

    @Test
    void extendedProbationEndsWithTheTraffic() {
        trainers.getFirst().withholdCpu();
        runFor(30);
        totalByteRate = 0;

        assertThat(runFor(1)).isEmpty();
    }

    @Test
    void measuredLoadLimitsTheSlowTrainers() {
        IntStream.of(0, 2, 4, 7, 9, 11).forEach(index -> trainers.get(index).withholdCpu());
        totalCpuPercent = 15 * 80;
        assertThat(runFor(10)).isEmpty();

        totalCpuPercent = 15 * 70;
        assertThat(runFor(5)).hasSize(2);

        totalCpuPercent = 15 * 30;
        assertThat(runFor(5)).hasSize(6);
    }

    @Test
    void slowAppendsMoveWorkWhileAZoneIsMissing() {
        trainers.stream()
                .map(trainer -> trainer.member)
                .filter(member -> member.getZone().equals("zone-2"))
                .forEach(missingMembers::add);
        trainers.removeIf(trainer -> missingMembers.contains(trainer.member));
        totalCpuPercent = 10 * 70;
        trainers.getFirst().appendMicros = 2_000_000;

        assertThat(runFor(3)).isEqualTo(listNames(0, 1));
    }

    @Test
    void ledgerOnASlowStorageNodeMovesNothing() {
        trainers.getFirst().appendMicros = 200_000;

        assertThat(runFor(30)).isEmpty();
    }

    @Test
    void shardWithMoreWorkMovesNothing() {
        Trainer loaded = trainers.getFirst();
        loaded.withholdCpu();
        loaded.workFactor = 1.7;
        loaded.appendMicros = 300_000;
        loaded.probeMicros = 50_000;
        assertThat(runFor(30)).as("saturated").isEmpty();

        totalCpuPercent = 15 * 20;
        loaded.withholdCpu();
        loaded.workFactor = 2;
        assertThat(runFor(30)).as("not saturated").isEmpty();
    }

    @Test
    void distantZoneMovesNothing() {
        trainers.stream()
                .filter(trainer -> trainer.member.getZone().equals("zone-0"))
                .forEach(Trainer::withholdCpu);

        assertThat(runFor(30)).isEmpty();
    }

    @Test
    void warmUpMovesNothing() {
        trainers.getFirst().withholdCpu();
        trainers.getFirst().uptime = Duration.ofSeconds(15);

        assertThat(runFor(5)).isEmpty();
    }

    @Test
    void briefDelaysMoveNothing() {
        for (int round = 0; round < 10; round++) {
            trainers.getFirst().withholdCpu();
            assertThat(runFor(2)).isEmpty();
            trainers.set(0, new Trainer(0));
            runFor(2);
        }
    }

    private static Set<String> listNames(int fromIndex, int toIndex) {
        return new TreeSet<>(IntStream.range(fromIndex, toIndex)
                .mapToObj(index -> "trainer-" + index)
                .toList());
    }

    private Set<String> runFor(int seconds) {
        Set<String> slowNames = new TreeSet<>();
        for (long endMillis = nowMillis + 1000L * seconds; nowMillis < endMillis; nowMillis += 200) {
            List<LiveNode> nodes = IntStream.range(0, trainers.size())
                    .mapToObj(this::createNode)
                    .toList();
            detector.updateHealth(createView(), nodes, nowMillis * 1_000_000);
            slowNames.clear();
            for (int index = 0; index < nodes.size(); index++) {
                Trainer trainer = trainers.get(index);
                trainer.markCount += nodes.get(index).isSlow() && !trainer.isSlow ? 1 : 0;
                trainer.isSlow = nodes.get(index).isSlow();
                if (trainer.isSlow) {
                    slowNames.add(trainer.member.getName());
                }
            }
        }
        return slowNames;
    }

    private ClusterView createView() {
        Placement.Builder placement = Placement.newBuilder();
        placement.getRecordBuilder().addAllMissingMembers(missingMembers);
        for (Trainer trainer : trainers) {
            placement.addMembers(trainer.member.toBuilder().setSlow(trainer.isSlow));
            if (!trainer.isSlow) {
                placement.addPartitionsBuilder().setWorker(trainer.member.getName());
            }
        }
        return new ClusterView(placement.build());
    }

    private LiveNode createNode(int index) {
        Trainer trainer = trainers.get(index);
        long workingCount = trainers.stream().filter(other -> !other.isSlow).count();
        double share = trainer.isSlow ? 0 : trainer.workFactor / (double) workingCount;
        HeartbeatRequest.Builder heartbeat = HeartbeatRequest.newBuilder().setMember(trainer.member);
        heartbeat
                .getReportBuilder()
                .setReady(true)
                .setLoad(WriterLoad.newBuilder()
                        .setAppendMicros(trainer.isSlow ? 0 : trainer.appendMicros)
                        .setAppendedBytesPerSecond((long) (share * (double) totalByteRate))
                        .setCpuPercent((int) (share * totalCpuPercent)));
        for (int offset = 1; offset <= OBSERVER_COUNT; offset++) {
            Trainer subject = trainers.get((index + offset) % trainers.size());
            heartbeat
                    .addProbeReportsBuilder()
                    .setSubject(subject.member.getName())
                    .setRoundTripMicros(Math.max(getProbeMicros(trainer), getProbeMicros(subject)));
        }
        return new LiveNode(heartbeat.build(), trainer.uptime, false, true);
    }

    private static int getProbeMicros(Trainer trainer) {
        return trainer.isSlow ? trainer.idleProbeMicros : trainer.probeMicros;
    }
}
