package dev.tuvalu.shard;

import com.google.protobuf.ByteString;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.memory.TableMemory;
import java.util.function.Function;

/** Creates the states of one node's copies. */
record ShardStateFactory(
        int denseShard,
        TableLayout layout,
        int activeRowLimit,
        TableMemory memory,
        Function<ByteString, DenseNetwork> networkDecoder) {
    boolean hasOptimizerState() {
        return layout.hasOptimizerState();
    }

    ShardState createEmpty(int shard) {
        return shard == denseShard
                ? new DenseState(0, networkDecoder)
                : new SparseState(
                        ShardTable.createEmpty(layout, memory, memory.createTier(shard, layout)),
                        /* shardCount= */ denseShard);
    }

    ShardState createUnloaded(int shard) {
        return shard == denseShard
                ? new DenseState(ShardState.ABSENT_VERSION, networkDecoder)
                : new SparseState(
                        activeRowLimit == ShardTable.ALL_ROWS
                                ? ShardTable.createUnloaded(layout, memory, memory.createTier(shard, layout))
                                : ShardTable.createUnloaded(layout, memory, activeRowLimit),
                        /* shardCount= */ denseShard);
    }
}
