package dev.tuvalu.kafka;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;

/** The operator's decisions about the dead letters whose records the cluster may have trained. Without one, the consumer fails. */
public record UncertainDeadLetters(ImmutableMap<Cause, Decision> decisions) {
    static final UncertainDeadLetters UNDECIDED = new UncertainDeadLetters(ImmutableMap.of());

    /** Each has its own decision, because one rewind can require opposite ones. */
    public enum Cause {
        UNLISTED(
                "the cluster no longer has its source's history of that offset",
                "unless a rewind has read that record again, or a copy of this cluster has rejected it"),
        REWOUND(
                "its source was set back, or a copy of this cluster has rejected it",
                "if this cluster has rejected that record, and neither has read nor will read it again"),
        REPEATED(
                "it lacks the headers that distinguish a further copy from a correction or a backfill",
                "if records were corrected in this topic, or an earlier offset of that source was read later");

        private final String description;
        private final String trainingCondition;

        Cause(String description, String trainingCondition) {
            this.description = description;
            this.trainingCondition = trainingCondition;
        }

        @Override
        public String toString() {
            return Ascii.toLowerCase(name());
        }
    }

    public enum Decision {
        TRAIN,
        SKIP;

        @Override
        public String toString() {
            return Ascii.toLowerCase(name());
        }
    }

    /** Throws unless the operator has decided about {@code cause}. */
    boolean shouldTrain(ConsumerRecord<byte[], byte[]> record, Cause cause) {
        Decision decision = decisions.get(cause);
        if (decision == null) {
            throw new KafkaException(
                    "Offset %d of %s-%d is the dead letter of offset %s of %s-%s, which may be trained already: %s. Pass --uncertain-dead-letters %s=train %s; otherwise pass %s=skip"
                            .formatted(
                                    record.offset(),
                                    record.topic(),
                                    record.partition(),
                                    readPrintableHeader(record, DeadLetterId.OFFSET_HEADER),
                                    readPrintableHeader(record, DeadLetterId.TOPIC_HEADER),
                                    readPrintableHeader(record, DeadLetterId.PARTITION_HEADER),
                                    cause.description,
                                    cause,
                                    cause.trainingCondition,
                                    cause));
        }
        return decision == Decision.TRAIN;
    }

    /** Any producer can choose a header's value. */
    private static String readPrintableHeader(ConsumerRecord<byte[], byte[]> record, String name) {
        return DeadLetterId.readLastHeader(record, name).replaceAll("\\p{Cc}", "?");
    }
}
