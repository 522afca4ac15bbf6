package dev.tuvalu.kafka;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import dev.tuvalu.kafka.proto.ConsumerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The records of one batch, classified by what the cluster stores for their source. Further copies of dead letters, and those of other clusters, are in neither list.
 *
 * @param candidates the records that are trained if they are valid
 * @param rejectedEarlier the records that may have a dead letter already, because of an upgrade or a repair
 * @param state the source's state after the batch, if the batch changes it
 * @param hasDeadLetters whether {@code state} lists records of this batch
 */
record BatchRecords(
        List<ConsumerRecord<byte[], byte[]>> candidates,
        List<InvalidRecord> rejectedEarlier,
        int copyCount,
        int foreignCount,
        Optional<ByteString> state,
        boolean hasDeadLetters) {
    static BatchRecords classifyRecords(
            Source stored,
            List<ConsumerRecord<byte[], byte[]>> records,
            long endOffset,
            ClusterIncarnation incarnation,
            DeadLetterFilter filter,
            UncertainDeadLetters uncertain) {
        ConsumerState storedState = ConsumerStates.parseState(stored.getState());
        Set<RejectedRecord> rejections = Set.copyOf(stored.getRejectedRecordsList());
        var candidates = new ArrayList<ConsumerRecord<byte[], byte[]>>(records.size());
        var rejectedEarlier = new ArrayList<InvalidRecord>();
        DeadLetterIndex index = null;
        int copyCount = 0;
        int foreignCount = 0;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            Optional<DeadLetterId> id = DeadLetterId.findId(record, filter::findRunStartOffset);
            if (id.isPresent() && filter.isForeign(record, id.get())) {
                foreignCount++;
                continue;
            }
            // A dead letter that was too large has no value, and must not replace a later copy that has one.
            if (id.isPresent() && record.value() != null) {
                if (index == null) {
                    index = new DeadLetterIndex(storedState);
                }
                if (!new CopyDetector(index, uncertain).addRecord(record, id.get())) {
                    copyCount++;
                    continue;
                }
            }
            if (RejectedRecords.isRejected(record, rejections)) {
                rejectedEarlier.add(new InvalidRecord(record, RejectedRecords.EARLIER_ERROR));
            } else {
                candidates.add(record);
            }
        }
        ConsumerState state =
                ConsumerStates.advanceSpans(storedState, stored, endOffset, !records.isEmpty(), incarnation);
        if (index != null) {
            state = state.toBuilder()
                    .clearOrigins()
                    .addAllOrigins(index.encodeOrigins())
                    .build();
        }
        return new BatchRecords(
                candidates,
                rejectedEarlier,
                copyCount,
                foreignCount,
                state.equals(storedState) ? Optional.empty() : Optional.of(state.toByteString()),
                index != null);
    }

    /** Returns all records that need a dead letter, by ascending offset. */
    List<InvalidRecord> listRejectedRecords(DecodedRecords decodedCandidates) {
        return Stream.concat(rejectedEarlier.stream(), decodedCandidates.invalidRecords().stream())
                .sorted(Comparator.comparingLong(invalid -> invalid.original().offset()))
                .toList();
    }
}
