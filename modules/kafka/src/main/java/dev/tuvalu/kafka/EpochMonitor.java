package dev.tuvalu.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Detects a partition whose leader epoch is below that of the consumed records, as after a restore of Kafka from a backup.
 * Kafka's consumer takes such a leader for a stale one, and waits for another without any error.
 * The probes also give the high watermarks. Confined to the polling thread.
 */
final class EpochMonitor {
    /** A deposed leader may respond for a while. */
    static final int MAX_LOWER_EPOCH_COUNT = 30;

    private record Probe(int consumedEpoch, CompletableFuture<ListOffsetsResultInfo> response) {}

    private final Function<Set<TopicPartition>, Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>>>
            requestEndOffsets;
    private final Function<TopicPartition, String> formatSourceName;
    private final Map<TopicPartition, Probe> probes = new HashMap<>();
    private final Multiset<TopicPartition> lowerEpochCounts = HashMultiset.create();
    private final Map<TopicPartition, Long> highWatermarks = new HashMap<>();

    EpochMonitor(
            Function<Set<TopicPartition>, Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>>>
                    requestEndOffsets,
            Function<TopicPartition, String> formatSourceName) {
        this.requestEndOffsets = requestEndOffsets;
        this.formatSourceName = formatSourceName;
    }

    /**
     * Evaluates the completed probes and starts the next ones, without blocking. Returns whether every leader has responded to
     * the previous probe, which a poll does not reveal.
     */
    boolean checkEpochs(Map<TopicPartition, Integer> consumedEpochs) {
        probes.keySet().retainAll(consumedEpochs.keySet());
        lowerEpochCounts.retainAll(consumedEpochs.keySet());
        highWatermarks.keySet().retainAll(consumedEpochs.keySet());
        boolean haveLeadersResponded =
                probes.values().stream().allMatch(probe -> probe.response().state() == Future.State.SUCCESS);
        Map.copyOf(probes).forEach((partition, probe) -> {
            if (probe.response().isDone()) {
                probes.remove(partition);
                evaluateProbe(partition, probe);
            }
        });
        Set<TopicPartition> unprobed = Set.copyOf(Sets.difference(consumedEpochs.keySet(), probes.keySet()));
        if (!unprobed.isEmpty()) {
            requestEndOffsets
                    .apply(unprobed)
                    .forEach((partition, response) ->
                            probes.put(partition, new Probe(requireNonNull(consumedEpochs.get(partition)), response)));
        }
        return haveLeadersResponded;
    }

    /** Returns null until a probe of {@code partition} has succeeded. */
    @Nullable
    Long getHighWatermark(TopicPartition partition) {
        return highWatermarks.get(partition);
    }

    private void evaluateProbe(TopicPartition partition, Probe probe) {
        int leaderEpoch = Integer.MAX_VALUE;
        if (probe.response().state() == Future.State.SUCCESS) {
            ListOffsetsResultInfo response = probe.response().resultNow();
            highWatermarks.put(partition, response.offset());
            leaderEpoch = response.leaderEpoch().orElse(Integer.MAX_VALUE);
        }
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
