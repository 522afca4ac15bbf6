package dev.tuvalu.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.Placement;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PlanCodecTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void storesThousandNodesInUnder128KiB(int servingCopies) {
        var fixture = new PlannerFixture(256, 64, servingCopies);
        var random = new Random(1);
        for (int index = 0; index < 1000; index++) {
            String host = "host-%016x.zone-a.compute.example.internal".formatted(random.nextLong());
            String role = index < 32 ? "ingest" : index < 160 ? "trainer" : "replica";
            PlannerFixture.Node node = fixture.addNode(role + "-" + host);
            node.member.setMachine(host).setAddress(host + ":7400").setUrl("https://" + host + ":7401");
            node.loadedShards = random.ints(180, 0, 257).boxed().toList();
        }
        Placement placement = fixture.planOnce();

        int storedBytes = PlanCodec.encodePlan(fixture.getPlan()).size();
        System.out.printf(
                "copies=%d plainBytes=%d storedBytes=%d%n", servingCopies, placement.getSerializedSize(), storedBytes);
        assertThat(storedBytes).isLessThan(128 << 10);
    }

    @Test
    void refusesNewerFormat() {
        ByteString bytes = PlanCodec.encodePlan(
                new Plan(Placement.newBuilder().setFormatVersion(6).build(), List.of()));

        assertThatThrownBy(() -> PlanCodec.decodePlan(bytes)).hasMessageContaining("formatVersion=6, expected 1 to 5");
    }

    @Test
    void refusesCorruptBytes() {
        var fixture = new PlannerFixture(4, 1, 0);
        fixture.planOnce();
        byte[] bytes = PlanCodec.encodePlan(fixture.getPlan()).toByteArray();
        bytes[bytes.length / 2] ^= 1;

        assertThatThrownBy(() -> PlanCodec.decodePlan(ByteString.copyFrom(bytes)))
                .hasMessageContaining("Corrupt placement");
    }
}
