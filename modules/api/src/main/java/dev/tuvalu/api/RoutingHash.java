package dev.tuvalu.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The hash of a batch that selects its partition, so that a retry meets its original. Collisions are easy to construct,
 * so it does not identify a batch; {@link Fingerprint} does.
 *
 * <p>Released clients and stored logs depend on the definition below, so it must never change. It is MurmurHash3 x64 128
 * with seed 0 over these little-endian fields, where a string is its int32 length followed by its UTF-8 bytes:
 *
 * <pre>
 * string  batch_id
 * int32   column count
 * for each column, by ascending feature name: string feature, int32 ID count, int64 IDs
 * for each event: int64, the first 8 bytes of the same hash function over the UTF-8 bytes of its action name
 * </pre>
 *
 * {@code low} is the first 8 bytes of the result and {@code high} the last 8, both little-endian. A column without IDs
 * counts as absent, a string ID as its hash, and a number as its {@link NumericValues}. For a batch with a source, the only field is the string of its name.
 */
public record RoutingHash(long high, long low) {
    private static final HashFunction HASH_FUNCTION = Hashing.murmur3_128();

    /** Hashes a batch. Throws {@code INVALID_ARGUMENT} if an action is not an index into action_names. */
    public static RoutingHash compute(SendEventsRequest request) {
        return compute(request, request.hasSource() ? List.of() : EncodedColumn.encodeColumns(request));
    }

    /** {@code columns} are those of {@code request}. */
    public static RoutingHash compute(SendEventsRequest request, List<EncodedColumn> columns) {
        Hasher hasher = HASH_FUNCTION.newHasher();
        if (request.hasSource()) {
            hashString(hasher, request.getSource().getName());
        } else {
            hashString(hasher, request.getBatchId());
            hasher.putInt(columns.size());
            for (EncodedColumn column : columns) {
                hashString(hasher, column.getFeature());
                hasher.putInt(column.column().getIdsCount()).putBytes(column.idBytes());
            }
            hashActions(hasher, request);
        }
        ByteBuffer hash = ByteBuffer.wrap(hasher.hash().asBytes()).order(ByteOrder.LITTLE_ENDIAN);
        return new RoutingHash(hash.getLong(Long.BYTES), hash.getLong(0));
    }

    public int selectPartition(int partitionCount) {
        return (int) Long.remainderUnsigned(high, partitionCount);
    }

    private static void hashActions(Hasher hasher, SendEventsRequest request) {
        var nameHashes = new long[request.getActionNamesCount()];
        for (int index = 0; index < nameHashes.length; index++) {
            nameHashes[index] = HASH_FUNCTION
                    .hashBytes(request.getActionNames(index).getBytes(UTF_8))
                    .asLong();
        }
        ByteString actions = request.getActions();
        // The hasher is several times faster on a buffer than on single values.
        ByteBuffer hashes = ByteBuffer.allocate(actions.size() * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int event = 0; event < actions.size(); event++) {
            int nameIndex = Byte.toUnsignedInt(actions.byteAt(event));
            if (nameIndex >= nameHashes.length) {
                throw ErrorMessages.createActionIndexError(event, nameIndex, nameHashes.length);
            }
            hashes.putLong(nameHashes[nameIndex]);
        }
        hasher.putBytes(hashes.flip());
    }

    private static void hashString(Hasher hasher, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        hasher.putInt(bytes.length).putBytes(bytes);
    }

    public static RoutingHash computeForSource(String name) {
        return compute(SendEventsRequest.newBuilder()
                .setSource(SourceRange.newBuilder().setName(name))
                .build());
    }
}
