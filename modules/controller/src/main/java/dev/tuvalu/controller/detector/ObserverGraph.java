package dev.tuvalu.controller.detector;

import static dev.tuvalu.core.proto.Role.COORDINATOR;
import static dev.tuvalu.core.proto.Role.INGEST;
import static dev.tuvalu.core.proto.Role.REPLICA;
import static dev.tuvalu.core.proto.Role.TRAINER;

import com.google.common.collect.ImmutableListMultimap;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each member up to four observers, from the roles with which it exchanges data, and spreads them over the zones. With
 * three zones, those outside the member's zone are a majority, which reports its loss, and those of any one zone are none.
 */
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

    /** By role, and then by zone in order of name. A cluster without zones has one, with the empty name. */
    private final Map<Role, NavigableMap<String, List<Member>>> rings = new EnumMap<>(Role.class);

    private ObserverGraph(List<Member> members) {
        members.stream()
                .sorted(Comparator.comparingInt(member -> member.getName().hashCode() * HASH_MULTIPLIER))
                .forEach(member -> getRings(member.getRole())
                        .computeIfAbsent(member.getZone(), _ -> new ArrayList<>())
                        .add(member));
    }

    static List<String> listSubjects(List<Member> members, String observer) {
        var graph = new ObserverGraph(members);
        List<String> subjects = new ArrayList<>();
        for (Role role : OBSERVER_ROLES.keySet()) {
            for (List<Member> ring : graph.getRings(role).values()) {
                for (int index = 0; index < ring.size(); index++) {
                    if (graph.listObservers(ring.get(index), index).stream()
                            .anyMatch(member -> member.getName().equals(observer))) {
                        subjects.add(ring.get(index).getName());
                    }
                }
            }
        }
        return subjects;
    }

    private List<Member> listObservers(Member subject, int subjectIndex) {
        List<Member> observers = new ArrayList<>();
        if (subject.getRole() == COORDINATOR && getRings(COORDINATOR).size() > 1) {
            // The other coordinators are in the other zones, so the ingest node that follows comes from this one's.
            for (int count = 1; count < MIN_OBSERVER_COUNT; count++) {
                findNextObserver(COORDINATOR, subject, subjectIndex, observers).ifPresent(observers::add);
            }
        }
        for (Role role : OBSERVER_ROLES.get(subject.getRole())) {
            findNextObserver(role, subject, subjectIndex, observers).ifPresent(observers::add);
        }
        for (int count = observers.size(); count < MIN_OBSERVER_COUNT; count++) {
            findNextObserver(COORDINATOR, subject, subjectIndex, observers).ifPresent(observers::add);
        }
        return observers;
    }

    /** Selects from the zone with the fewest {@code observers}. On a tie, the subject's own zone is the last. */
    private Optional<Member> findNextObserver(Role role, Member subject, int subjectIndex, List<Member> observers) {
        NavigableMap<String, List<Member>> zones = getRings(role);
        return Stream.concat(
                        zones.tailMap(subject.getZone(), false).values().stream(),
                        zones.headMap(subject.getZone(), true).values().stream())
                .flatMap(ring -> IntStream.range(0, ring.size())
                        .mapToObj(offset -> ring.get((subjectIndex + offset) % ring.size()))
                        .filter(member -> !member.equals(subject) && !observers.contains(member))
                        .findFirst()
                        .stream())
                .min(Comparator.comparingLong(candidate -> observers.stream()
                        .filter(member -> member.getZone().equals(candidate.getZone()))
                        .count()));
    }

    private NavigableMap<String, List<Member>> getRings(Role role) {
        return rings.computeIfAbsent(role, _ -> new TreeMap<>());
    }
}
