package dev.tuvalu.kafka;

import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.v1.Source;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reports the records that a repair has lost, and that their source has passed. Kafka may still have them. */
final class LostRanges {
    private LostRanges() {}

    /**
     * Throws for the lowest gap of {@code topic} that the command would pass, so that the backfill of that one reaches no other. A
     * rewinding restore finishes the gaps that are later than its snapshot.
     */
    static void checkNoGaps(ConsumedTopic topic, ClusterOffsets offsets) {
        long lowestOffset = Long.MAX_VALUE;
        KafkaException error = null;
        for (Source source : offsets.sources().values()) {
            ReplayGap gap = ReplayGap.parseName(source.getName()).orElse(null);
            if (gap == null
                    || source.getOffset() >= gap.endOffset()
                    || !ConsumedTopic.isKafkaSource(gap.parentName())) {
                continue;
            }
            var partition =
                    new TopicPartition(topic.settings().topic(), ConsumedTopic.parsePartition(gap.parentName()));
            if (topic.formatSourceName(partition).equals(gap.parentName())
                    && gap.startOffset() < Math.min(lowestOffset, getStopOffset(topic, partition))) {
                lowestOffset = gap.startOffset();
                error = createError(
                        partition,
                        source.getName(),
                        gap,
                        topic.getSource(offsets, partition).getOffset());
            }
        }
        if (error != null) {
            throw error;
        }
    }

    /** A position that is not a list of offsets counts as reaching every gap. */
    private static long getStopOffset(ConsumedTopic topic, TopicPartition partition) {
        return topic.settings().stopPosition() instanceof TopicPosition.Offsets(var byPartition)
                ? byPartition.getOrDefault(partition.partition(), 0L)
                : Long.MAX_VALUE;
    }

    private static KafkaException createError(
            TopicPartition partition, String gapName, ReplayGap gap, long sourceOffset) {
        String loss =
                "A recovery has lost offsets %d to %d of %s%s. \"tuvalu sources --remove %s\" continues without them"
                        .formatted(
                                gap.startOffset(),
                                gap.endOffset() - 1,
                                partition,
                                gap.isUncertain() ? ", some of which may be trained" : "",
                                gapName);
        if (sourceOffset < gap.endOffset()) {
            return new KafkaException(loss
                    + ", unless its source reads on from its present offset, %d. During the backfill of another gap, finish that first"
                            .formatted(sourceOffset));
        }
        return new KafkaException(loss
                + ". To train them, keep the group's consumers stopped, and run \"tuvalu sources --set %s=%d --remove %s\", this command with --stop-at %d=%d, and \"tuvalu sources --set %s=%d\""
                        .formatted(
                                gap.parentName(),
                                gap.startOffset(),
                                gapName,
                                partition.partition(),
                                gap.endOffset(),
                                gap.parentName(),
                                sourceOffset));
    }
}
