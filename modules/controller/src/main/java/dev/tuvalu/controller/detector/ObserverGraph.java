package dev.tuvalu.controller.detector;

import static dev.tuvalu.core.proto.Role.COORDINATOR;
import static dev.tuvalu.core.proto.Role.INGEST;
import static dev.tuvalu.core.proto.Role.REPLICA;
import static dev.tuvalu.core.proto.Role.TRAINER;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Gives each member up to four observers, from the roles with which it exchanges data. */
final class ObserverGraph {
    private static final ImmutableListMultimap<Role, Role> OBSERVER_ROLES = ImmutableListMultimap.<Role, Role>builder()
            .putAll(INGEST, INGEST, TRAINER, TRAINER, TRAINER)
            .putAll(TRAINER, TRAINER, TRAINER, INGEST, INGEST)
            .putAll(REPLICA, REPLICA, REPLICA, REPLICA, REPLICA)
            .putAll(COORDINATOR, INGEST)
            .build();

    /** Coordinators complete the observers to this number. */
    private static final int MIN_OBSERVER_COUNT = 3;

    /** Fibonacci hashing separates consecutive names, which often share a rack. */
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    private ObserverGraph() {}

    static List<String> listSubjects(List<Member> members, String observer) {
        ListMultimap<Role, Member> rings = Multimaps.index(
                members.stream()
                        .sorted(Comparator.comparingInt(
                                member -> member.getName().hashCode() * HASH_MULTIPLIER))
                        .iterator(),
                Member::getRole);
        List<String> subjects = new ArrayList<>();
        for (Role role : OBSERVER_ROLES.keySet()) {
            for (int index = 0; index < rings.get(role).size(); index++) {
                // The subject, and then its observers.
                List<String> names =
                        new ArrayList<>(List.of(rings.get(role).get(index).getName()));
                for (Role observerRole : OBSERVER_ROLES.get(role)) {
                    addNextName(names, rings.get(observerRole), index);
                }
                for (int count = names.size() - 1; count < MIN_OBSERVER_COUNT; count++) {
                    addNextName(names, rings.get(COORDINATOR), index);
                }
                if (names.indexOf(observer) > 0) {
                    subjects.add(names.getFirst());
                }
            }
        }
        return subjects;
    }

    private static void addNextName(List<String> names, List<Member> ring, int startIndex) {
        for (int offset = 0; offset < ring.size(); offset++) {
            String name = ring.get((startIndex + offset) % ring.size()).getName();
            if (!names.contains(name)) {
                names.add(name);
                return;
            }
        }
    }
}
