package dev.tuvalu.simulation.history;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;

/** The key of one row. */
public record RowKey(int feature, long id) {
    public int selectShard(Schema schema) {
        return KeyBatch.selectShard(KeyBatch.hashKey(feature, id), schema.shardCount());
    }
}
