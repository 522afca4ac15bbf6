package dev.tuvalu.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.LabelColumn;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The identity of a batch, which detects its retries: the first 16 bytes of a SHA-256, as two little-endian halves.
 *
 * <p>The input is a sequence of sections by ascending tag, each a uint8 tag, an int32 length and that many bytes.
 * Integers are little-endian, and strings are UTF-8.
 *
 * <pre>
 * tag 1  batch_id
 * tag 2  one per column that has IDs, by ascending feature name: int32 name length, name, int64 IDs
 * tag 3  one per action name that an event uses, ascending: the name
 * tag 4  for each event: uint8 index into the sections of tag 3
 * tag 8  one per column of tag 2 with an ID count other than 1: int32 name length, name, int32 counts
 * tag 9  one per objective that has a label, by ascending name: int32 name length, name, uint8 values, with 3 for a label other than 0 and 1
 * tag 10 if a weight is not 1: float32 weights
 * tag 11 if an event has a skip flag: the uint8 values of skips
 * tag 20 one per objective with a 3 in tag 9, by ascending name: int32 name length, name, those float32 labels
 * tag 21 one per objective with a weight other than 1, by ascending name: int32 name length, name, float32 weights
 * tag 22 if an event is late: the uint8 values of late
 * tag 64 only in a row operation, which has no other section but tag 1: the serialized RowOperation
 * tag 65 the name of the source, for a batch that has one; it has no other section
 * tag 66 only in an update of sources, which has no other section but tag 1: the serialized UpdateSourcesRequest
 * </pre>
 *
 * Fingerprints are stored, so that of an existing batch must never change. A new field of the request gets a new tag,
 * and has no section in a batch that does not use it.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer is allocated at its exact size.
public record Fingerprint(long high, long low) {
    private static final byte BATCH_ID_TAG = 1;
    private static final byte COLUMN_TAG = 2;
    private static final byte ACTION_NAME_TAG = 3;
    private static final byte ACTIONS_TAG = 4;
    private static final byte ID_COUNTS_TAG = 8;
    private static final byte LABELS_TAG = 9;
    private static final byte WEIGHTS_TAG = 10;
    private static final byte SKIPS_TAG = 11;
    private static final byte LABEL_NUMBERS_TAG = 20;
    private static final byte OBJECTIVE_WEIGHTS_TAG = 21;
    private static final byte LATE_TAG = 22;
    private static final byte OPERATION_TAG = 64;
    private static final byte SOURCE_TAG = 65;
    private static final byte SOURCE_UPDATE_TAG = 66;
    private static final Comparator<LabelColumn> OBJECTIVE_ORDER = Comparator.comparing(LabelColumn::getObjective);

    /** Hashes a batch whose actions are valid indexes into action_names. A string ID counts as its hash, and a number as its {@link NumericValues}. */
    public static Fingerprint compute(SendEventsRequest request) {
        return compute(request, request.hasSource() ? List.of() : EncodedColumn.encodeColumns(request));
    }

    /** {@code columns} are those of {@code request}. Streams would cost a small batch more than the hash function, so this uses loops. */
    public static Fingerprint compute(SendEventsRequest request, List<EncodedColumn> columns) {
        if (request.hasSource()) {
            return computeForSource(request.getSource().getName());
        }
        Hasher hasher = Hashing.sha256().newHasher();
        hashSection(hasher, BATCH_ID_TAG, request.getBatchId().getBytes(UTF_8));
        for (EncodedColumn column : columns) {
            hashIds(hasher, column);
        }
        hashActions(hasher, request);
        for (EncodedColumn column : columns) {
            hashIdCounts(hasher, column.column());
        }
        var labelColumns = new ArrayList<>(request.getLabelsList());
        labelColumns.sort(OBJECTIVE_ORDER);
        labelColumns.forEach(labels -> hashLabels(hasher, labels));
        hashWeights(hasher, request);
        byte[] skips = request.getSkips().toByteArray();
        if (hasValue(skips)) {
            hashSection(hasher, SKIPS_TAG, skips);
        }
        labelColumns.forEach(labels -> hashLabelNumbers(hasher, labels));
        labelColumns.forEach(labels -> hashObjectiveWeights(hasher, labels));
        byte[] late = request.getLate().toByteArray();
        if (Bytes.contains(late, (byte) 1)) {
            hashSection(hasher, LATE_TAG, late);
        }
        return finishHash(hasher);
    }

    /** Hashes a serialized {@code RowOperation}. */
    public static Fingerprint computeForOperation(String batchId, ByteString operation) {
        Hasher hasher = Hashing.sha256().newHasher();
        hashSection(hasher, BATCH_ID_TAG, batchId.getBytes(UTF_8));
        hashSection(hasher, OPERATION_TAG, operation.toByteArray());
        return finishHash(hasher);
    }

    public static Fingerprint computeForSource(String name) {
        Hasher hasher = Hashing.sha256().newHasher();
        hashSection(hasher, SOURCE_TAG, name.getBytes(UTF_8));
        return finishHash(hasher);
    }

    public static Fingerprint computeForSourceUpdate(String batchId, UpdateSourcesRequest update) {
        Hasher hasher = Hashing.sha256().newHasher();
        hashSection(hasher, BATCH_ID_TAG, batchId.getBytes(UTF_8));
        hashSection(hasher, SOURCE_UPDATE_TAG, update.toByteArray());
        return finishHash(hasher);
    }

    private static Fingerprint finishHash(Hasher hasher) {
        ByteBuffer hash = ByteBuffer.wrap(hasher.hash().asBytes()).order(ByteOrder.LITTLE_ENDIAN);
        return new Fingerprint(hash.getLong(Long.BYTES), hash.getLong(0));
    }

    private static void hashIds(Hasher hasher, EncodedColumn column) {
        byte[] name = startNamedSection(column.getFeature(), 0).array();
        hasher.putByte(COLUMN_TAG)
                .putInt(name.length + column.idBytes().length)
                .putBytes(name)
                .putBytes(column.idBytes());
    }

    private static void hashIdCounts(Hasher hasher, Column column) {
        ByteBuffer section = startNamedSection(column.getFeature(), column.getIdCountsCount() * Integer.BYTES);
        boolean hasOtherCount = false;
        for (int event = 0; event < column.getIdCountsCount(); event++) {
            section.putInt(column.getIdCounts(event));
            hasOtherCount |= column.getIdCounts(event) != 1;
        }
        if (hasOtherCount) {
            hashSection(hasher, ID_COUNTS_TAG, section.array());
        }
    }

    private static void hashLabels(Hasher hasher, LabelColumn labels) {
        byte[] values = LabelColumns.computeCanonicalValues(labels);
        if (hasValue(values)) {
            hashSection(
                    hasher,
                    LABELS_TAG,
                    startNamedSection(labels.getObjective(), values.length)
                            .put(values)
                            .array());
        }
    }

    private static boolean hasValue(byte[] labels) {
        return Bytes.contains(labels, (byte) 0)
                || Bytes.contains(labels, (byte) 1)
                || Bytes.contains(labels, LabelColumns.NUMERIC_LABEL);
    }

    private static void hashLabelNumbers(Hasher hasher, LabelColumn labels) {
        ByteBuffer section = startNamedSection(labels.getObjective(), labels.getNumbersCount() * Float.BYTES);
        int nameBytes = section.position();
        for (int event = 0; event < labels.getNumbersCount(); event++) {
            if (LabelColumns.hasLabel(labels, event) && !LabelColumns.isBinary(LabelColumns.getLabel(labels, event))) {
                section.putFloat(labels.getNumbers(event));
            }
        }
        if (section.position() > nameBytes) {
            hashSection(hasher, LABEL_NUMBERS_TAG, Arrays.copyOf(section.array(), section.position()));
        }
    }

    private static void hashObjectiveWeights(Hasher hasher, LabelColumn labels) {
        ByteBuffer section = startNamedSection(labels.getObjective(), labels.getWeightsCount() * Float.BYTES);
        boolean hasWeight = false;
        for (int event = 0; event < labels.getWeightsCount(); event++) {
            section.putFloat(labels.getWeights(event));
            hasWeight |= labels.getWeights(event) != 1;
        }
        if (hasWeight) {
            hashSection(hasher, OBJECTIVE_WEIGHTS_TAG, section.array());
        }
    }

    private static void hashWeights(Hasher hasher, SendEventsRequest request) {
        ByteBuffer section =
                ByteBuffer.allocate(request.getWeightsCount() * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        boolean hasWeight = false;
        for (int event = 0; event < request.getWeightsCount(); event++) {
            section.putFloat(request.getWeights(event));
            hasWeight |= request.getWeights(event) != 1;
        }
        if (hasWeight) {
            hashSection(hasher, WEIGHTS_TAG, section.array());
        }
    }

    private static ByteBuffer startNamedSection(String name, int valueBytes) {
        byte[] bytes = name.getBytes(UTF_8);
        return ByteBuffer.allocate(Integer.BYTES + bytes.length + valueBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(bytes.length)
                .put(bytes);
    }

    /** Renumbers the actions, so that the order, duplicates and unused elements of action_names have no effect. */
    private static void hashActions(Hasher hasher, SendEventsRequest request) {
        byte[] actions = request.getActions().toByteArray();
        var isUsed = new boolean[request.getActionNamesCount()];
        for (byte action : actions) {
            isUsed[Byte.toUnsignedInt(action)] = true;
        }
        var names = new ArrayList<String>(isUsed.length);
        for (int index = 0; index < isUsed.length; index++) {
            if (isUsed[index] && !names.contains(request.getActionNames(index))) {
                names.add(request.getActionNames(index));
            }
        }
        Collections.sort(names);
        var sortedIndexes = new byte[isUsed.length];
        for (int index = 0; index < isUsed.length; index++) {
            sortedIndexes[index] = (byte) names.indexOf(request.getActionNames(index));
        }
        for (int event = 0; event < actions.length; event++) {
            actions[event] = sortedIndexes[Byte.toUnsignedInt(actions[event])];
        }
        names.forEach(name -> hashSection(hasher, ACTION_NAME_TAG, name.getBytes(UTF_8)));
        hashSection(hasher, ACTIONS_TAG, actions);
    }

    private static void hashSection(Hasher hasher, byte tag, byte[] content) {
        hasher.putByte(tag).putInt(content.length).putBytes(content);
    }
}
