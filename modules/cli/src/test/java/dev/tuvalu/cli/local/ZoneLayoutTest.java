package dev.tuvalu.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneLayoutTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyZoneHasEveryRoleAndTwoStorageNodes(int zoneCount) {
        var layout = ZoneLayout.selectLayout(zoneCount, null);

        for (NodeRole role : NodeRole.values()) {
            List<String> zones = NodeSlot.listSlots(role, layout.getDefaultNodeCount(role)).stream()
                    .map(layout::findZone)
                    .toList();
            for (int index = 0; index < zoneCount; index++) {
                assertThat(Collections.frequency(zones, "zone-" + index))
                        .isGreaterThanOrEqualTo(role == NodeRole.STORAGE ? 2 : 1);
            }
        }
    }

    @Test
    void largestClusterWithThreeZonesUsesEachOfItsPortsOnce() {
        var layout = ZoneLayout.selectLayout(3, null);
        List<Integer> ports = new ArrayList<>();

        for (NodeRole role : NodeRole.values()) {
            int nodeCount = Math.max(layout.getMaxNodeCount(role), layout.getDefaultNodeCount(role));
            for (NodeSlot slot : NodeSlot.listSlots(role, nodeCount)) {
                IntStream.range(0, role.portsPerNode).forEach(offset -> ports.add(slot.getFirstPort(0) + offset));
            }
        }

        assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port < NodeRole.CLUSTER_PORT_COUNT);
    }

    @Test
    void clusterKeepsItsZoneCount() {
        assertThat(ZoneLayout.selectLayout(null, 3).zoneCount()).isEqualTo(3);
        assertThatThrownBy(() -> ZoneLayout.selectLayout(2, 3)).hasMessage("--zones is 2, but the cluster has 3");
        assertThatThrownBy(() -> ZoneLayout.selectLayout(4, null)).hasMessageContaining("expected 1 to 3");
    }
}
