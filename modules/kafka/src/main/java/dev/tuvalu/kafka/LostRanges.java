package dev.tuvalu.kafka;

import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.v1.Source;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reports the records that a repair has lost, and that their source has passed. Kafka may still have them. */
final class LostRanges {
    private LostRanges() {}

    /** Throws for a gap in any partition of {@code topic}. A rewinding restore finishes the gaps that are later than its snapshot. */
    static void checkNoGaps(ConsumedTopic topic, ClusterOffsets offsets) {
        for (Source source : offsets.sources().values()) {
            Optional<ReplayGap> gap = ReplayGap.parseName(source.getName());
            if (gap.isPresent()
                    && source.getOffset() < gap.get().endOffset()
                    && ConsumedTopic.isKafkaSource(gap.get().parentName())) {
                var partition = new TopicPartition(
                        topic.settings().topic(),
                        ConsumedTopic.parsePartition(gap.get().parentName()));
                if (topic.formatSourceName(partition).equals(gap.get().parentName())) {
                    throw createError(
                            partition,
                            source.getName(),
                            gap.get(),
                            topic.getSource(offsets, partition).getOffset());
                }
            }
        }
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
            return new KafkaException(loss + ", except for those that its source will read again");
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
