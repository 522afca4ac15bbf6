package dev.tuvalu.table;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Collection;

record Key(int feature, long id) {
    static KeyBatch createBatch(Collection<Key> keys) {
        var batch = new KeyBatch();
        keys.forEach(key -> batch.add(key.feature(), key.id()));
        return batch;
    }
}
