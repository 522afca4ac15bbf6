package dev.tuvalu.kafka;

import dev.tuvalu.kafka.UncertainDeadLetters.Cause;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Recognizes the further copies of dead letters. An identity proves a copy only if the dead letter has a run and a checksum, which
 * cluster version 1 and release 0.2.0 do not write. For the others, the index also stores {@link DeadLetterId#listSpanIds} and {@link
 * DeadLetterId#findValueId}, as further origins, which release 0.2.0 retains and never matches. Not thread-safe.
 */
record CopyDetector(DeadLetterIndex index, UncertainDeadLetters uncertain) {
    /** Adds the record to the index, and returns false for a further copy. */
    boolean addRecord(ConsumerRecord<byte[], byte[]> record, DeadLetterId id) {
        Optional<DeadLetterId> valueId = id.findValueId(record);
        if (valueId.isPresent()) {
            boolean isNewId = index.addId(id);
            boolean isValueKnown = !isNewId && index.listsOffset(valueId.get());
            boolean isNewValue = index.addId(valueId.get());
            return isNewId || (isNewValue && (isValueKnown || uncertain.shouldTrain(record, Cause.REPEATED)));
        }
        boolean isNewInSpan = false;
        for (DeadLetterId spanId : id.listSpanIds(record)) {
            isNewInSpan |= index.addId(spanId);
        }
        return index.addId(id) || (isNewInSpan && !index.listsId(id) && uncertain.shouldTrain(record, Cause.REPEATED));
    }
}
