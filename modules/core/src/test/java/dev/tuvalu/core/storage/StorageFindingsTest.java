package dev.tuvalu.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.StorageStatus;
import org.junit.jupiter.api.Test;

class StorageFindingsTest {
    private final StorageStatus.Builder status = StorageStatus.newBuilder();

    @Test
    void shortageCountsMachinesAndNotNodes() {
        addNodes("", "writable", "m1", "m1", "m2", "m2");
        addNodes("", "missing", "m3");
        assertThat(getFindings().describeShortage().orElseThrow()).contains("4 of 5", "m1, m2");

        addNodes("", "writable", "m4");

        assertThat(getFindings().describeShortage()).isEmpty();
    }

    @Test
    void missingZoneStillRequiresASecondZone() {
        addNodes("a", "writable", "m1", "m2", "m3");
        assertThat(getFindings().describeShortage()).isEmpty();

        addNodes("b", "missing", "m4");

        assertThat(getFindings().describeShortage().orElseThrow()).endsWith("Their zones: a");
    }

    @Test
    void eachZoneIsARiskUntilTheOthersCanStoreALedger() {
        addNodes("a", "writable", "m1", "m2");
        assertThat(getFindings().describeZoneRisk("a").orElseThrow()).contains("every storage node");
        addNodes("b", "writable", "m3", "m4");
        assertThat(getFindings().describeZoneRisk("a").orElseThrow()).contains("no ledger could be created");

        addNodes("c", "writable", "m5");

        assertThat(getFindings().describeZoneRisk("a")).isEmpty();
        assertThat(getFindings().describeZoneRisk("c")).isEmpty();
    }

    @Test
    void exposedLedgersAndNodesWithoutAZoneAreRisks() {
        addNodes("a", "writable", "m1", "m2");
        addNodes("b", "writable", "m3", "m4");
        addNodes("c", "writable", "m5", "m6");
        status.addExposedZones("b");
        assertThat(getFindings().describeZoneRisk("a")).isEmpty();
        assertThat(getFindings().describeZoneRisk("b").orElseThrow()).contains("in no other zone");

        addNodes("", "writable", "m7");

        assertThat(getFindings().describeZoneRisk("a").orElseThrow()).endsWith("storage-6");
    }

    @Test
    void anUnreachableZoneMakesEachOtherOneARisk() {
        addNodes("a", "writable", "m1", "m2");
        addNodes("b", "writable", "m3", "m4");
        addNodes("c", "writable", "m5", "m6");
        status.getNodesBuilder(2).setSlow(true);
        assertThat(getFindings().listZonesAtRiskFromSlowNodes()).isEmpty();

        status.getNodesBuilder(3).setSlow(true);

        assertThat(getFindings().listZonesAtRiskFromSlowNodes()).containsExactly("a", "c");
    }

    private void addNodes(String zone, String state, String... machines) {
        for (String machine : machines) {
            String name = "storage-" + status.getNodesCount();
            status.addNodesBuilder().setName(name).setZone(zone).setState(state).setMachine(machine);
        }
    }

    private StorageFindings getFindings() {
        return new StorageFindings(status.build());
    }
}
