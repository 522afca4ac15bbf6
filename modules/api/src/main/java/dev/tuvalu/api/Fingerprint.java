package dev.tuvalu.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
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
 * tag 2  one per column, by ascending feature name: int32 name length, name, int64 IDs
 * tag 3  one per action name that an event uses, ascending: the name
 * tag 4  for each event: uint8 index into the sections of tag 3
 * tag 64 only in a row operation, which has no other section but tag 1: the serialized RowOperation
 * </pre>
 *
 * Fingerprints are stored, so that of an existing batch must never change. A new field of the request gets a new tag,
 * and has no section in a batch that does not use it.
 */
public record Fingerprint(long high, long low) {
    private static final byte BATCH_ID_TAG = 1;
    private static final byte COLUMN_TAG = 2;
    private static final byte ACTION_NAME_TAG = 3;
    private static final byte ACTIONS_TAG = 4;
    private static final byte OPERATION_TAG = 64;

    /** Hashes a batch whose actions are valid indexes into action_names. */
    public static Fingerprint compute(SendEventsRequest request) {
        Hasher hasher = Hashing.sha256().newHasher();
        hashSection(hasher, BATCH_ID_TAG, request.getBatchId().getBytes(UTF_8));
        request.getColumnsList().stream()
                .sorted(Comparator.comparing(Column::getFeature))
                .forEachOrdered(column -> hashSection(hasher, COLUMN_TAG, encodeColumn(column)));
        hashActions(hasher, request);
        return finishHash(hasher);
    }

    /** Hashes a serialized {@code RowOperation}. */
    public static Fingerprint computeForOperation(String batchId, ByteString operation) {
        Hasher hasher = Hashing.sha256().newHasher();
        hashSection(hasher, BATCH_ID_TAG, batchId.getBytes(UTF_8));
        hashSection(hasher, OPERATION_TAG, operation.toByteArray());
        return finishHash(hasher);
    }

    private static Fingerprint finishHash(Hasher hasher) {
        ByteBuffer hash = ByteBuffer.wrap(hasher.hash().asBytes()).order(ByteOrder.LITTLE_ENDIAN);
        return new Fingerprint(hash.getLong(Long.BYTES), hash.getLong(0));
    }

    private static byte[] encodeColumn(Column column) {
        byte[] name = column.getFeature().getBytes(UTF_8);
        ByteBuffer section = ByteBuffer.allocate(Integer.BYTES + name.length + column.getIdsCount() * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(name.length)
                .put(name);
        for (int index = 0; index < column.getIdsCount(); index++) {
            section.putLong(column.getIds(index));
        }
        return section.array();
    }

    /** Renumbers the actions, so that the order, duplicates and unused elements of action_names have no effect. */
    private static void hashActions(Hasher hasher, SendEventsRequest request) {
        byte[] actions = request.getActions().toByteArray();
        var usedIndexes = new BitSet();
        for (byte action : actions) {
            usedIndexes.set(Byte.toUnsignedInt(action));
        }
        List<String> names = usedIndexes.stream()
                .mapToObj(request::getActionNames)
                .distinct()
                .sorted()
                .toList();
        var sortedIndexes = new byte[usedIndexes.length()];
        usedIndexes.stream()
                .forEach(index -> sortedIndexes[index] = (byte) names.indexOf(request.getActionNames(index)));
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
