package dev.tuvalu.simulation.history;

import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.KeyRanges;
import dev.tuvalu.core.data.Schema;
import java.util.List;
import java.util.stream.IntStream;

/** The key of one row. */
public record RowKey(int feature, long id) {
    public int selectShard(Schema schema) {
        return KeyBatch.selectShard(KeyBatch.hashKey(feature, id), schema.shardCount());
    }

    public boolean isIn(KeyRange range) {
        return KeyRanges.containsHash(range, KeyBatch.hashKey(feature, id));
    }

    public static List<RowKey> listKeys(RowKeys keys) {
        return IntStream.range(0, keys.getIdsCount())
                .mapToObj(index -> new RowKey(keys.getFeatures().byteAt(index), keys.getIds(index)))
                .toList();
    }
}
