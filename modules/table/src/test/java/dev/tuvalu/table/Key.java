package dev.tuvalu.table;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Collection;

public record Key(int feature, long id) {
    public static KeyBatch createBatch(Collection<Key> keys) {
        var batch = new KeyBatch();
        keys.forEach(key -> batch.add(key.feature(), key.id()));
        return batch;
    }
}
