package dev.tuvalu.core.data;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts the keys of a {@link RowOperation}, and divides it among the shards. */
public final class RowOperations {
    /** The size at which the producer of many rows ends an operation, so that its step takes a few milliseconds. */
    private static final int TARGET_BYTES = 1 << 20;

    /** A key, an optimizer state, and the longest event count and idle time. */
    private static final int ROW_OVERHEAD_BYTES = 30;

    private RowOperations() {}

    /** Returns the number of rows of {@code rowLength} weights at which a producer ends an operation. */
    public static int computeTargetRowCount(int rowLength) {
        return TARGET_BYTES / (rowLength * Short.BYTES + ROW_OVERHEAD_BYTES);
    }

    /** Returns the operation of a valid request. */
    public static RowOperation createDeletion(Schema schema, DeleteRowsRequest request) {
        int feature =
                schema.getFeature(schema.findFeature(request.getFeature())).table();
        var keys = new KeyBatch();
        request.getIdsList().forEach(id -> keys.add(feature, id));
        request.getStringIdsList().forEach(id -> keys.add(feature, StringIds.hashId(id)));
        return RowOperation.newBuilder().setDeletedKeys(encodeKeys(keys)).build();
    }

    public static RowKeys encodeKeys(KeyBatch keys) {
        var encoded = RowKeys.newBuilder();
        var features = new byte[keys.getSize()];
        for (int index = 0; index < features.length; index++) {
            features[index] = (byte) keys.getFeature(index);
            encoded.addIds(keys.getId(index));
        }
        return encoded.setFeatures(UnsafeByteOperations.unsafeWrap(features)).build();
    }

    public static KeyBatch decodeKeys(RowKeys encoded) {
        var keys = new KeyBatch();
        for (int index = 0; index < encoded.getIdsCount(); index++) {
            keys.add(encoded.getFeatures().byteAt(index), encoded.getIds(index));
        }
        return keys;
    }

    /** Returns each shard's part of a valid operation, with that of the dense shard last. A part may be empty. */
    public static List<RowOperation> splitOperation(Schema schema, RowOperation operation) {
        int shardCount = schema.shardCount();
        KeyBatch[] deletedKeys = splitKeys(operation.getDeletedKeys(), shardCount);
        KeyBatch[] announcedKeys = splitKeys(operation.getAnnouncedKeys(), shardCount);
        var writtenRows = new RowValuesBuilder[shardCount];
        Arrays.setAll(writtenRows, _ -> new RowValuesBuilder(schema.getTableDimension() + 1));
        KeyBatch keys = decodeKeys(operation.getWrittenRows().getKeys());
        for (int index = 0; index < keys.getSize(); index++) {
            writtenRows[keys.getShard(index, shardCount)].copyRow(
                    operation.getWrittenRows(), index, keys.getFeature(index));
        }
        RowOperation header = RowOperation.newBuilder()
                .setRestoreId(operation.getRestoreId())
                .setAllowEviction(operation.getAllowEviction())
                .setDeletionTimestamp(operation.getDeletionTimestamp())
                .build();
        List<DeletionRecord> carriedDeletions =
                DeletionSet.fromRecord(operation.getCarriedDeletions()).splitIntoRecords(shardCount);
        var parts = new ArrayList<RowOperation.Builder>();
        for (int shard = 0; shard < shardCount; shard++) {
            var part = RowOperation.newBuilder();
            if (operation.hasReplacedRange()
                    && KeyRanges.overlapsShard(operation.getReplacedRange(), shard, shardCount)) {
                part.setReplacedRange(operation.getReplacedRange());
            }
            if (deletedKeys[shard].getSize() > 0) {
                part.setDeletedKeys(encodeKeys(deletedKeys[shard]));
            }
            if (announcedKeys[shard].getSize() > 0) {
                part.setAnnouncedKeys(encodeKeys(announcedKeys[shard]));
            }
            if (writtenRows[shard].getRowCount() > 0) {
                part.setWrittenRows(writtenRows[shard].takeRows());
            }
            if (operation.hasCarriedDeletions()) {
                part.setCarriedDeletions(carriedDeletions.get(shard));
            }
            if (operation.getFinalSequencesCount() > 0) {
                part.addFinalSequences(operation.getFinalSequences(shard));
            }
            parts.add(part);
        }
        parts.add(RowOperation.newBuilder());
        if (operation.hasSnapshotOrigin()) {
            parts.getLast().setSnapshotOrigin(operation.getSnapshotOrigin());
        }
        if (operation.hasDenseModel()) {
            parts.getLast().setDenseModel(operation.getDenseModel());
        }
        return parts.stream()
                .map(part -> part.setRestorePhase(operation.getRestorePhase())
                        .addAllUndoneRanges(operation.getUndoneRangesList())
                        .build())
                .map(part -> part.getSerializedSize() == 0
                        ? part
                        : part.toBuilder().mergeFrom(header).build())
                .toList();
    }

    public static boolean hasOnlyKeysOfShard(RowKeys keys, int shard, int shardCount) {
        ByteString features = keys.getFeatures();
        for (int index = 0; index < keys.getIdsCount(); index++) {
            if (KeyBatch.selectShard(KeyBatch.hashKey(features.byteAt(index), keys.getIds(index)), shardCount)
                    != shard) {
                return false;
            }
        }
        return true;
    }

    public static int countWrittenRows(RowOperation operation) {
        return operation.getWrittenRows().getKeys().getIdsCount();
    }

    private static KeyBatch[] splitKeys(RowKeys encoded, int shardCount) {
        var keysByShard = new KeyBatch[shardCount];
        Arrays.setAll(keysByShard, _ -> new KeyBatch());
        KeyBatch keys = decodeKeys(encoded);
        for (int index = 0; index < keys.getSize(); index++) {
            keysByShard[keys.getShard(index, shardCount)].add(keys.getFeature(index), keys.getId(index));
        }
        return keysByShard;
    }
}
