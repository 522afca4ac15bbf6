package dev.tuvalu.simulation;

import com.google.common.collect.ImmutableList;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.SimulatedDisk.Damage;
import dev.tuvalu.testkit.FaultInjector;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Injects the faults that involve roles or many nodes, on top of the simulator's faults of single nodes and stores. */
final class ClusterFaults {
    private enum Fault {
        ROLE_OUTAGE,
        POWER_LOSS,
        NETWORK_SPLIT,
        SLOW_SENDER,
        RESTART,
        DRAIN,
        JOIN
    }

    private static final ImmutableList<Damage> DAMAGES = ImmutableList.copyOf(Damage.values());
    private static final ImmutableList<ZoneOutage.Kind> ZONE_OUTAGE_KINDS =
            ImmutableList.copyOf(ZoneOutage.Kind.values());
    private static final ImmutableList<Role> ROLES =
            ImmutableList.of(Role.INGEST, Role.TRAINER, Role.REPLICA, Role.COORDINATOR);
    private static final Duration MAX_SEND_DELAY = Duration.ofSeconds(40);
    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(100);

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final Duration meanInterval;
    private final Duration maxFaultDuration;
    private final FaultInjector nodeFaults;
    private final List<SimulatedNode> drainingNodes = new ArrayList<>();
    private final List<ZoneOutage> zoneOutages = new ArrayList<>();
    private boolean stopped;

    /** Starts the faults; each of the two injectors draws one per {@code meanInterval}. */
    ClusterFaults(SimulatedCluster cluster, Duration meanInterval, Duration maxFaultDuration) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.random = simulator.getRandom();
        this.meanInterval = meanInterval;
        this.maxFaultDuration = maxFaultDuration;
        this.nodeFaults =
                FaultInjector.startFaults(simulator, simulator.listProcesses(), meanInterval, maxFaultDuration);
        scheduleFault();
        if (SimulatedDisk.isEnabled(cluster.getHistory().getConfig())) {
            scheduleDiskFault();
        }
        if (!cluster.listZones().isEmpty()) {
            scheduleZoneOutage();
        }
    }

    /** Ends every fault. A node with a drain request restarts, which cancels that request. */
    void stopFaults() {
        stopped = true;
        nodeFaults.stopFaults();
        zoneOutages.forEach(ZoneOutage::endOutage);
        cluster.listNodes().forEach(node -> repairDisk(node.getDisk()));
        drainingNodes.forEach(node -> node.getProcess().restart());
        restartCrashed(cluster.listNodes());
    }

    private void scheduleFault() {
        runLater(drawDuration(meanInterval.multipliedBy(6)), () -> {
            startFault(Fault.values()[random.nextInt(Fault.values().length)]);
            scheduleFault();
        });
    }

    private void startFault(Fault fault) {
        Role role = ROLES.get(random.nextInt(ROLES.size()));
        Role memberRole = role == Role.COORDINATOR ? Role.TRAINER : role;
        switch (fault) {
            case ROLE_OUTAGE -> crashNodes(cluster.listNodes(role));
            case POWER_LOSS -> crashNodes(cluster.listNodes());
            case NETWORK_SPLIT -> splitNetwork();
            case SLOW_SENDER -> delayMessages(cluster.drawNode(role));
            case RESTART -> cluster.drawNode(role).getProcess().restart();
            case DRAIN -> {
                drainingNodes.add(cluster.drawNode(memberRole));
                drainNode(drainingNodes.getLast());
            }
            case JOIN -> cluster.addNode(memberRole);
        }
    }

    private void scheduleZoneOutage() {
        runLater(drawDuration(meanInterval.multipliedBy(4)), () -> {
            List<String> zones = cluster.listZones();
            var outage = ZoneOutage.startOutage(
                    cluster,
                    zones.get(random.nextInt(zones.size())),
                    ZONE_OUTAGE_KINDS.get(random.nextInt(ZONE_OUTAGE_KINDS.size())));
            zoneOutages.add(outage);
            Duration duration = drawDuration(maxFaultDuration.multipliedBy(2));
            if (random.nextBoolean()) {
                SimulatedNode survivor = outage.listSurvivors()
                        .get(random.nextInt(outage.listSurvivors().size()));
                runLater(duration.dividedBy(2), () -> survivor.getProcess().restart());
            }
            runLater(duration, () -> {
                outage.endOutage();
                zoneOutages.remove(outage);
                scheduleZoneOutage();
            });
        });
    }

    private void scheduleDiskFault() {
        runLater(drawDuration(meanInterval.multipliedBy(3)), () -> {
            startDiskFault(cluster.drawNode(random.nextBoolean() ? Role.TRAINER : Role.REPLICA));
            cluster.listNodes().forEach(node -> node.getDisk().takeBackup());
            scheduleDiskFault();
        });
    }

    private void startDiskFault(SimulatedNode node) {
        SimulatedDisk disk = node.getDisk();
        switch (random.nextInt(4)) {
            case 0 -> disk.getFiles().setFull(true);
            case 1 -> disk.setMaxDelay(Duration.ofMillis(random.nextBoolean() ? 100 : 3000));
            default -> {
                disk.damageFiles(DAMAGES.get(random.nextInt(DAMAGES.size())), random);
                if (random.nextBoolean()) {
                    node.getProcess().restart();
                }
            }
        }
        runLater(drawDuration(maxFaultDuration), () -> repairDisk(disk));
    }

    private static void repairDisk(SimulatedDisk disk) {
        disk.getFiles().setFull(false);
        disk.setMaxDelay(SimulatedDisk.NORMAL_DELAY);
    }

    private void crashNodes(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.getProcess().crash());
        runLater(drawDuration(maxFaultDuration), () -> restartCrashed(nodes));
    }

    private static void restartCrashed(List<SimulatedNode> nodes) {
        nodes.stream()
                .map(SimulatedNode::getProcess)
                .filter(process -> !process.isAlive())
                .forEach(SimulatedProcess::restart);
    }

    /** Both sides keep their access to the storage, so each can have writers. */
    private void splitNetwork() {
        List<SimulatedProcess> others = new ArrayList<>(simulator.listProcesses());
        List<SimulatedProcess> side =
                others.stream().filter(_ -> random.nextInt(3) == 0).toList();
        others.removeAll(side);
        Consumer<Boolean> setSplit = isSplit -> side.forEach(
                first -> others.forEach(second -> simulator.getNetwork().setPartitioned(first, second, isSplit)));
        setSplit.accept(true);
        runLater(drawDuration(maxFaultDuration), () -> setSplit.accept(false));
    }

    /** The node stays a member, because its heartbeats are not delayed. */
    private void delayMessages(SimulatedNode sender) {
        Consumer<Duration> setDelay = delay -> cluster.listNodes().stream()
                .filter(target -> target.getRole() != Role.COORDINATOR)
                .forEach(target ->
                        simulator.getNetwork().setExtraDelay(sender.getProcess(), target.getProcess(), delay));
        setDelay.accept(drawDuration(random.nextBoolean() ? MAX_SEND_DELAY : Duration.ofSeconds(1)));
        runLater(drawDuration(maxFaultDuration.multipliedBy(2)), () -> setDelay.accept(Duration.ZERO));
    }

    private void drainNode(SimulatedNode node) {
        if (node.getAdmin().drainNode().getDrained()) {
            crashNodes(List.of(node));
        } else {
            runLater(DRAIN_POLL_INTERVAL, () -> drainNode(node));
        }
    }

    private void runLater(Duration delay, Runnable action) {
        simulator.schedule(delay, () -> {
            if (!stopped) {
                action.run();
            }
        });
    }

    private Duration drawDuration(Duration maxDuration) {
        return Duration.ofNanos(random.nextLong(maxDuration.toNanos()));
    }
}
