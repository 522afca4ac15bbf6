package dev.tuvalu.controller.detector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tuvalu.controller.placement.PlacementQueries;
import dev.tuvalu.core.proto.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObserverGraphTest {
    @ParameterizedTest
    @CsvSource({"3, 3, 3", "3, 6, 6", "6, 12, 60", "4, 7, 11"})
    void otherZonesHaveMostObserversOfANodeAndNoSingleZoneDoes(int ingestCount, int trainerCount, int replicaCount) {
        List<Member> members = new ArrayList<>();
        Map.of("coordinator", 3, "ingest", ingestCount, "trainer", trainerCount, "replica", replicaCount)
                .forEach((role, count) -> IntStream.range(0, count)
                        .forEach(index -> members.add(PlacementQueries.createMember(role + "-" + index).toBuilder()
                                .setZone("zone-" + index % 3)
                                .build())));
        ListMultimap<String, String> observerZones = ArrayListMultimap.create();

        for (Member observer : members) {
            List<String> subjects = ObserverGraph.listSubjects(members, observer.getName());
            assertThat(subjects).hasSizeLessThanOrEqualTo(10);
            subjects.forEach(subject -> observerZones.put(subject, observer.getZone()));
        }

        for (Member subject : members) {
            List<String> zones = observerZones.get(subject.getName());
            assertThat(2 * Collections.frequency(zones, subject.getZone()))
                    .as(subject.getName())
                    .isLessThan(zones.size());
            assertThat(zones)
                    .as(subject.getName())
                    .allMatch(zone -> 2 * Collections.frequency(zones, zone) <= zones.size());
        }
    }
}
