package dev.tuvalu.kafka;

import com.google.common.hash.Hashing;
import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.Source;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Relates Kafka's records to a source's {@code rejected_records}. */
final class RejectedRecords {
    static final String EARLIER_ERROR = "was invalid at an earlier read, such as before its action was added";

    private RejectedRecords() {}

    /** The checksum distinguishes the records that have one offset before and after a truncation. */
    static RejectedRecord createRejection(ConsumerRecord<byte[], byte[]> record) {
        return RejectedRecord.newBuilder()
                .setOffset(record.offset())
                .setChecksum(computeChecksum(record.timestamp(), record.value()))
                .build();
    }

    /** Clusters store the result, so it must never change. */
    static int computeChecksum(long timestamp, byte @Nullable [] value) {
        return Hashing.crc32c()
                .newHasher()
                .putLong(timestamp)
                .putBytes(Objects.requireNonNullElse(value, new byte[0]))
                .hash()
                .asInt();
    }

    static boolean isRejected(ConsumerRecord<byte[], byte[]> record, Set<RejectedRecord> rejections) {
        return !rejections.isEmpty()
                && (rejections.contains(createRejection(record))
                        || rejections.contains(RejectedRecord.newBuilder()
                                .setOffset(record.offset())
                                .build()));
    }

    /** Returns those of the source's last batch, whose dead letters may not be written yet. */
    static List<RejectedRecord> listUnreported(Source source) {
        return source.getRejectedRecordsList().stream()
                .filter(rejection -> rejection.getOffset() < source.getOffset())
                .toList();
    }
}
