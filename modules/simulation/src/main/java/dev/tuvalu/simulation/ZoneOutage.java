package dev.tuvalu.simulation;

import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.util.List;

/** The outage of every node in one zone. The stores are in the other zones too, so they keep working for those. */
final class ZoneOutage {
    enum Kind {
        /** The processes end, and their machines refuse connections. */
        KILL,
        PAUSE,
        /** The zone reaches neither the other zones nor the stores. Clients still reach it. */
        ISOLATION,
        /** The processes end, and nothing answers at their addresses. */
        POWER_LOSS,
        /** A power loss that also erases the local disks. */
        DESTRUCTION
    }

    private final Simulator simulator;
    private final Kind kind;
    private final List<SimulatedNode> lostNodes;
    private final List<SimulatedNode> survivors;

    private ZoneOutage(SimulatedCluster cluster, String zone, Kind kind) {
        this.simulator = cluster.getSimulator();
        this.kind = kind;
        this.lostNodes = cluster.listNodes().stream()
                .filter(node -> node.getZone().equals(zone))
                .toList();
        this.survivors = cluster.listNodes().stream()
                .filter(node -> !lostNodes.contains(node))
                .toList();
    }

    static ZoneOutage startOutage(SimulatedCluster cluster, String zone, Kind kind) {
        var outage = new ZoneOutage(cluster, zone, kind);
        outage.lostNodes.forEach(outage::failNode);
        return outage;
    }

    List<SimulatedNode> listSurvivors() {
        return survivors;
    }

    void endOutage() {
        for (SimulatedNode node : lostNodes) {
            setCutOff(node.getProcess(), false);
            node.getProcess().resume();
            if (!node.getProcess().isAlive()) {
                node.getProcess().restart();
            }
        }
    }

    private void failNode(SimulatedNode node) {
        SimulatedProcess process = node.getProcess();
        switch (kind) {
            case KILL -> process.crash();
            case PAUSE -> process.pause();
            case ISOLATION -> setCutOff(process, true);
            case POWER_LOSS, DESTRUCTION -> {
                setCutOff(process, true);
                process.crash();
            }
        }
        if (kind == Kind.DESTRUCTION) {
            node.getDisk().damageFiles(SimulatedDisk.Damage.ERASE, simulator.getRandom());
        }
    }

    private void setCutOff(SimulatedProcess process, boolean isCutOff) {
        survivors.forEach(survivor -> simulator.getNetwork().setPartitioned(process, survivor.getProcess(), isCutOff));
        simulator.getLedgerStore().getConditions().setDisconnected(process, isCutOff);
        simulator.getMetadataStore().getConditions().setDisconnected(process, isCutOff);
    }
}
