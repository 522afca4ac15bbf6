package dev.tuvalu.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Detects a partition whose leader epoch is below that of the consumed records, as after a restore of Kafka from a backup.
 * Kafka's consumer takes such a leader for a stale one, and waits for another without any error. Confined to the polling thread.
 */
final class EpochMonitor {
    /** A deposed leader may respond for a while. */
    static final int MAX_LOWER_EPOCH_COUNT = 30;

    private record Probe(int consumedEpoch, CompletableFuture<Optional<Integer>> leaderEpoch) {}

    private final Function<Set<TopicPartition>, Map<TopicPartition, CompletableFuture<Optional<Integer>>>>
            requestEpochs;
    private final Function<TopicPartition, String> formatSourceName;
    private final Map<TopicPartition, Probe> probes = new HashMap<>();
    private final Multiset<TopicPartition> lowerEpochCounts = HashMultiset.create();

    EpochMonitor(
            Function<Set<TopicPartition>, Map<TopicPartition, CompletableFuture<Optional<Integer>>>> requestEpochs,
            Function<TopicPartition, String> formatSourceName) {
        this.requestEpochs = requestEpochs;
        this.formatSourceName = formatSourceName;
    }

    /**
     * Evaluates the completed probes and starts the next ones, without blocking. Returns whether every leader has responded to
     * the previous probe, which a poll does not reveal.
     */
    boolean checkEpochs(Map<TopicPartition, Integer> consumedEpochs) {
        probes.keySet().retainAll(consumedEpochs.keySet());
        lowerEpochCounts.retainAll(consumedEpochs.keySet());
        boolean haveLeadersResponded =
                probes.values().stream().allMatch(probe -> probe.leaderEpoch().state() == Future.State.SUCCESS);
        Map.copyOf(probes).forEach((partition, probe) -> {
            if (probe.leaderEpoch().isDone()) {
                probes.remove(partition);
                evaluateProbe(partition, probe);
            }
        });
        Set<TopicPartition> unprobed = Set.copyOf(Sets.difference(consumedEpochs.keySet(), probes.keySet()));
        if (!unprobed.isEmpty()) {
            requestEpochs
                    .apply(unprobed)
                    .forEach((partition, leaderEpoch) -> probes.put(
                            partition, new Probe(requireNonNull(consumedEpochs.get(partition)), leaderEpoch)));
        }
        return haveLeadersResponded;
    }

    private void evaluateProbe(TopicPartition partition, Probe probe) {
        int leaderEpoch =
                probe.leaderEpoch().exceptionally(_ -> Optional.empty()).join().orElse(Integer.MAX_VALUE);
        if (leaderEpoch >= probe.consumedEpoch()) {
            lowerEpochCounts.setCount(partition, 0);
        } else if (lowerEpochCounts.add(partition, 1) + 1 == MAX_LOWER_EPOCH_COUNT) {
            throw new KafkaException(
                    "The leader of %s has epoch %d, but records of epoch %d were consumed, so Kafka has returned to an earlier state; use \"tuvalu sources --set\" to move %s to the end of that state, if that is lower, or else to its current offset"
                            .formatted(
                                    partition, leaderEpoch, probe.consumedEpoch(), formatSourceName.apply(partition)));
        }
    }
}
