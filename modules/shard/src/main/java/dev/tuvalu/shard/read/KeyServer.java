package dev.tuvalu.shard.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardReadView;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.proto.ReadKeysRequest;
import dev.tuvalu.shard.proto.ReadKeysResponse;
import dev.tuvalu.shard.proto.ReadKeysResponse.Outcome;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.dormant.DormantRead;
import dev.tuvalu.table.dormant.DormantTier;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the scorers' reads of dormant keys from this holder's memory and disk. Thread-safe. */
final class KeyServer {
    private final NodeContext context;
    private final ShardStore store;
    private final int shardCount;

    KeyServer(NodeContext context, ShardStore store) {
        this.context = context;
        this.store = store;
        this.shardCount = context.schema().shardCount();
    }

    CompletableFuture<ReadKeysResponse> readKeys(ReadKeysRequest request) {
        KeyBatch keys = RowOperations.decodeKeys(request.getKeys());
        Map<Integer, Long> awaitedVersions = new TreeMap<>();
        for (int index = 0; index < keys.getSize(); index++) {
            int shard = keys.getShard(index, shardCount);
            ShardReadView readView = store.findReadView(shard);
            if (readView != null && readView.version() < request.getMinVersions(index)) {
                awaitedVersions.merge(shard, request.getMinVersions(index), Math::max);
            }
        }
        return awaitedVersions.isEmpty()
                ? new Call(request, keys).readRows()
                : CompletableFuture.allOf(awaitedVersions.entrySet().stream()
                                .map(entry -> awaitVersion(entry.getKey(), entry.getValue()))
                                .toArray(CompletableFuture<?>[]::new))
                        .thenComposeAsync(
                                _ -> new Call(request, keys).readRows(),
                                context.getModelLoops().getLast());
    }

    private CompletableFuture<Boolean> awaitVersion(int shard, long version) {
        ShardCopy copy = store.findCopy(shard);
        if (copy == null) {
            return completedFuture(false);
        }
        copy.recordVersionDemand();
        return copy.awaitReadView(readView -> readView.version() >= version, LocalRowReader.MAX_VERSION_WAIT);
    }

    private final class Call {
        private final ReadKeysRequest request;
        private final KeyBatch keys;
        private final RowBatch rows = new RowBatch(context.schema());
        private final boolean[] isSupplied;
        private final List<DormantRead> diskReads = new ArrayList<>();
        private final int[] diskKeyIndexes;
        private @Nullable DormantDisk disk;

        Call(ReadKeysRequest request, KeyBatch keys) {
            this.request = request;
            this.keys = keys;
            this.isSupplied = new boolean[keys.getSize()];
            this.diskKeyIndexes = new int[keys.getSize()];
            rows.reserveRows(keys.getSize());
        }

        CompletableFuture<ReadKeysResponse> readRows() {
            for (int index = 0; index < keys.getSize(); index++) {
                isSupplied[index] = readKey(index);
            }
            if (disk == null) {
                return completedFuture(buildResponse());
            }
            if (disk.isOverloaded()) {
                return failedFuture(DiskReads.createRefusal(context.name()));
            }
            var response = new CompletableFuture<ReadKeysResponse>();
            disk.readRows(diskReads, () -> {
                for (int read = 0; read < diskReads.size(); read++) {
                    isSupplied[diskKeyIndexes[read]] =
                            DiskReads.copyRow(diskReads.get(read), rows, diskKeyIndexes[read]);
                }
                response.complete(buildResponse());
            });
            return response;
        }

        private boolean readKey(int index) {
            ShardReadView readView = store.findReadView(keys.getShard(index, shardCount));
            ShardTable table = readView == null ? null : readView.table();
            if (table == null || !table.coversRows(ShardTable.ALL_ROWS)) {
                return false;
            }
            long version = RowReader.readRow(table, request.getMaxVersions(index), keys, rows, index);
            if (version < request.getMinVersions(index)) {
                return false;
            }
            DormantTier tier = table.getDormantTier();
            if (rows.getPresence()[index] || tier == null) {
                return true;
            }
            DormantRead lookup = tier.findRow(keys.getHash(index), keys.getFeature(index), version);
            if (lookup.needsDisk()) {
                disk = tier.getDisk();
                diskKeyIndexes[diskReads.size()] = index;
                diskReads.add(lookup);
            }
            return DiskReads.copyRow(lookup, rows, index);
        }

        private ReadKeysResponse buildResponse() {
            var outcomes = new byte[keys.getSize()];
            for (int index = 0; index < outcomes.length; index++) {
                int presence = rows.getPresence()[index] ? Outcome.PRESENT_VALUE : Outcome.ABSENT_VALUE;
                outcomes[index] = (byte) (isSupplied[index] ? presence : Outcome.NOT_SUPPLIED_VALUE);
            }
            int weightCount = keys.getSize() * rows.getRowLength();
            ByteBuffer weights = ByteBuffer.allocate(weightCount * Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            weights.asShortBuffer().put(rows.getWeights(), 0, weightCount);
            return ReadKeysResponse.newBuilder()
                    .setOutcomes(UnsafeByteOperations.unsafeWrap(outcomes))
                    .setWeights(UnsafeByteOperations.unsafeWrap(weights))
                    .build();
        }
    }
}
