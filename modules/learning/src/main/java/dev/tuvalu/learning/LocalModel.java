package dev.tuvalu.learning;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.DenseNetwork;
import dev.tuvalu.model.DenseOptimizer;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.table.EncodedStep;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.StepEncoder;
import dev.tuvalu.table.TableMemory;
import dev.tuvalu.table.TableSettings;
import java.util.List;
import java.util.SplittableRandom;

/** The committed state of a one-shard model, changed by the same encoded steps as a cluster's. */
final class LocalModel implements AutoCloseable {
    /** The shard clock stands still, so no row expires. */
    private static final long CLOCK_MILLIS = 0;

    private final TableMemory memory;
    private final ShardTable[] tables;
    private final StepEncoder encoder;
    private final DenseOptimizer denseOptimizer;
    private final RowReader reader = new RowReader();
    private final long[] versions = new long[1];
    private final SplittableRandom roundingRandom = new SplittableRandom(0);
    private DenseNetwork network;
    private ByteString denseState = ByteString.EMPTY;

    LocalModel(Schema schema, ModelSettings settings, TableSettings tableSettings) {
        memory = new TableMemory(tableSettings.maxMemoryBytes());
        tables = new ShardTable[] {ShardTable.createEmpty(tableSettings.createLayout(schema, true), memory)};
        encoder = new StepEncoder(schema, tableSettings);
        denseOptimizer = new DenseOptimizer(schema, settings);
        network = DenseNetwork.createInitial(schema, settings);
    }

    DenseNetwork getNetwork() {
        return network;
    }

    void readRows(KeyBatch keys, RowBatch rows) {
        reader.readRows(tables, keys, rows, versions, false);
    }

    void commitStep(RowUpdates rowUpdates, List<ByteString> denseGradients) {
        ShardTable table = tables[0];
        EncodedStep step = encoder.encodeStep(table, rowUpdates, CLOCK_MILLIS, roundingRandom);
        table.applyStep(table.getMinVersion() + 1, CLOCK_MILLIS, step.rows(), step.optimizer());
        DenseOptimizer.Result result = denseOptimizer.applyGradients(network, denseState, denseGradients);
        network = result.network();
        denseState = result.state();
    }

    @Override
    public void close() {
        memory.close();
    }
}
