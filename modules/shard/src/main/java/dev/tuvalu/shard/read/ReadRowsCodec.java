package dev.tuvalu.shard.read;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.shard.proto.ReadRowsRequest;
import dev.tuvalu.shard.proto.ReadRowsResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.UnaryOperator;

/** Converts between a {@link RowRead} and the messages of {@link ShardMethods#READ_ROWS}. */
final class ReadRowsCodec {
    static final long NOT_SUPPLIED = 0;

    private ReadRowsCodec() {}

    /** Returns the indexes of the read's keys that belong to {@code shards}. */
    static int[] selectKeys(RowRead read, BitSet shards) {
        var indexes = new int[read.getKeys().getSize()];
        int count = 0;
        for (int index = 0; index < indexes.length; index++) {
            indexes[count] = index;
            count += shards.get(read.getKeyShard(index)) ? 1 : 0;
        }
        return Arrays.copyOf(indexes, count);
    }

    static ReadRowsRequest encodeRequest(
            RowRead read, BitSet shards, int[] keyIndexes, Duration maxWait, boolean allowLag) {
        var features = new byte[keyIndexes.length];
        ByteBuffer ids = ByteBuffer.allocate(keyIndexes.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < keyIndexes.length; index++) {
            features[index] = (byte) read.getKeys().getFeature(keyIndexes[index]);
            ids.putLong(read.getKeys().getId(keyIndexes[index]));
        }
        Token token = read.getOptions().minToken();
        var request = ReadRowsRequest.newBuilder()
                .setFeatures(UnsafeByteOperations.unsafeWrap(features))
                .setIds(UnsafeByteOperations.unsafeWrap(ids.flip()))
                .setMinToken(token.isEmpty() ? "" : token.encode())
                .setMaxWaitMillis((int) maxWait.toMillis())
                .setAllowStale(allowLag)
                .setQuantized(read.getOptions().quantized())
                .setWithEventCounts(read.getOptions().withEventCounts());
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            request.addShards(shard).addMinVersions(read.getMinVersion(shard));
        }
        if (read.findUserShard() >= 0 && shards.get(read.findUserShard())) {
            request.setUserHash(read.getUserHash());
        }
        // Only a worker's read is quantized, and can have a network before its dense shard is read.
        if (read.getOptions().quantized()
                && read.hasDecodedNetwork()
                && shards.get(read.getSelectedShards().length() - 1)) {
            request.setHeldNetworkHash(read.getEncodedNetwork().hashCode());
        }
        FetchedNetworkCache.Entry cached = read.getCachedNetwork();
        if (cached != null && shards.get(read.getSelectedShards().length() - 1)) {
            request.setHeldNetworkDigest(cached.digest());
        }
        return request.build();
    }

    static ReadRowsResponse.Builder omitHeldNetwork(
            ReadRowsRequest request, ReadRowsResponse.Builder response, UnaryOperator<ByteString> getDigest) {
        ByteString network = response.getDenseNetwork();
        boolean isHeld = request.hasHeldNetworkHash()
                ? network.hashCode() == request.getHeldNetworkHash()
                : !request.getHeldNetworkDigest().isEmpty()
                        && getDigest.apply(network).equals(request.getHeldNetworkDigest());
        return isHeld ? response.clearDenseNetwork() : response;
    }

    static void decodeRequest(ReadRowsRequest request, RowRead read, int denseShard, long nowNanos) {
        ByteBuffer features = request.getFeatures().asReadOnlyByteBuffer();
        ByteBuffer ids = request.getIds().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        read.getKeys().clear();
        while (features.hasRemaining()) {
            read.getKeys().add(features.get(), ids.getLong());
        }
        var options = new ReadOptions(
                Token.parse(request.getMinToken(), "min_token"),
                Duration.ofMillis(request.getMaxWaitMillis()),
                request.getAllowStale(),
                request.getWithEventCounts(),
                request.getQuantized());
        read.begin(options, request.getShards(request.getShardsCount() - 1) == denseShard, nowNanos);
        if (request.hasUserHash()) {
            read.requestDemotions(request.getUserHash());
        }
        for (int index = 0; index < request.getShardsCount(); index++) {
            read.setMinVersion(request.getShards(index), request.getMinVersions(index));
        }
    }

    static ReadRowsResponse.Builder encodeResponse(RowRead read, int denseShard) {
        BitSet pending = read.getPendingShards();
        RowBatch rows = read.getRows();
        int keyCount = read.getKeys().getSize();
        int rowLength = rows.getRowLength();
        var response = ReadRowsResponse.newBuilder();
        var presence = new byte[keyCount];
        int rowBytes = getRowBytes(read);
        int presentCount = 0;
        var weightBytes = new byte[keyCount * rowBytes];
        ShortBuffer weights =
                ByteBuffer.wrap(weightBytes).order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
        for (int index = 0; index < keyCount; index++) {
            if (rows.getPresence()[index] && !pending.get(read.getKeyShard(index))) {
                presence[index] = 1;
                if (read.getOptions().quantized()) {
                    read.getQuantizer().encodeRow(rows, index, weightBytes, presentCount * rowBytes);
                } else {
                    weights.put(rows.getWeights(), index * rowLength, rowLength);
                }
                presentCount++;
                if (read.getOptions().withEventCounts()) {
                    response.addEventCounts(rows.getEventCounts()[index]);
                }
            }
        }
        BitSet shards = read.getSelectedShards();
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            response.addVersions(pending.get(shard) ? NOT_SUPPLIED : read.getVersion(shard));
        }
        return response.addAllDemotions(Longs.asList(read.getDemotions()))
                .setPresence(UnsafeByteOperations.unsafeWrap(presence))
                .setWeights(UnsafeByteOperations.unsafeWrap(weightBytes, 0, presentCount * rowBytes))
                .setDenseNetwork(
                        shards.get(denseShard) && !pending.get(denseShard)
                                ? read.getEncodedNetwork()
                                : ByteString.EMPTY)
                .setAgeNanos(Math.max(0, read.getAgeNanos()))
                .setTokenReflected(read.isTokenReflected());
    }

    /** Resolves those of {@code shards} that are still pending; another response may have supplied the rest. */
    static void decodeResponse(ReadRowsResponse response, RowRead read, BitSet shards, int[] keyIndexes) {
        RowBatch rows = read.getRows();
        int rowLength = rows.getRowLength();
        BitSet pending = read.getPendingShards();
        ByteBuffer presence = response.getPresence().asReadOnlyByteBuffer();
        ShortBuffer weights = response.getWeights()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asShortBuffer();
        byte[] quantizedWeights =
                read.getOptions().quantized() ? response.getWeights().toByteArray() : null;
        int rowBytes = getRowBytes(read);
        int presentCount = 0;
        for (int index : keyIndexes) {
            boolean isPresent = presence.get() != 0;
            if (pending.get(read.getKeyShard(index))) {
                rows.getPresence()[index] = isPresent;
                if (isPresent && quantizedWeights != null) {
                    read.getQuantizer().decodeRow(quantizedWeights, presentCount * rowBytes, rows, index);
                } else if (isPresent) {
                    weights.get(presentCount * rowLength, rows.getWeights(), index * rowLength, rowLength);
                } else {
                    Arrays.fill(rows.getWeights(), index * rowLength, (index + 1) * rowLength, (short) 0);
                }
                if (read.getOptions().withEventCounts()) {
                    rows.getEventCounts()[index] = isPresent ? response.getEventCounts(presentCount) : 0;
                }
            }
            presentCount += isPresent ? 1 : 0;
        }
        if (!response.getDenseNetwork().isEmpty() && pending.get(shards.length() - 1)) {
            read.setNetwork(null, response.getDenseNetwork());
        }
        int position = 0;
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            long version = response.getVersions(position++);
            if (!pending.get(shard) || version == NOT_SUPPLIED) {
                continue;
            }
            FetchedNetworkCache.Entry cached = read.getCachedNetwork();
            if (cached != null
                    && shard == read.getSelectedShards().length() - 1
                    && response.getDenseNetwork().isEmpty()) {
                read.setNetwork(cached.decoded(), cached.encoded());
            }
            if (shard == read.findUserShard()) {
                read.setDemotions(Longs.toArray(response.getDemotionsList()));
            }
            read.resolveShard(shard, version, response.getAgeNanos(), response.getTokenReflected());
        }
    }

    private static int getRowBytes(RowRead read) {
        return read.getOptions().quantized()
                ? read.getQuantizer().getRowBytes()
                : read.getRows().getRowLength() * Short.BYTES;
    }
}
