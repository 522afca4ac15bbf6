package dev.tuvalu.node.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.VersionVector;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.table.step.SyntheticUpdates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A replica's work on private tables: applying steps, reading rows and scoring. Not thread-safe. */
final class ReplicaWorkload implements ScoringService, AutoCloseable {
    static final int MAX_CANDIDATES = 400;

    private static final int ROW_COUNT = 300;
    private static final int STEP_COUNT = 4;
    private static final int REQUEST_COUNT = 16;

    private final TableMemory memory = new TableMemory();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ByteString> steps = new ArrayList<>();
    private final RowReader reader = new RowReader();
    private final KeyBatch keys = new KeyBatch();
    private final int featureCount;
    private final TableLayout layout;
    private final Scorer scorer;
    private final DenseNetwork network;
    private final RowBatch rows;
    private final RowIndexes rowIndexes;
    private final ShardTable servedTable;

    ReplicaWorkload(Schema schema, Config config) {
        ModelSettings modelSettings = ModelSettings.fromConfig(config);
        TableSettings tableSettings = TableSettings.fromConfig(config);
        featureCount = schema.getFeatureCount();
        layout = tableSettings.createLayout(schema, false);
        scorer = new Scorer(schema, modelSettings);
        network = DenseNetwork.createInitial(schema, modelSettings);
        rows = new RowBatch(schema);
        rows.reserveRows(featureCount * MAX_CANDIDATES);
        rowIndexes = createRowIndexes(schema);
        encodeSteps(
                new StepEncoder(schema, tableSettings),
                ShardTable.createEmpty(tableSettings.createLayout(schema, true), memory));
        servedTable = replaySteps();
    }

    /** Replays the steps on a new table, because a step is valid for one version only, and then scores from it. */
    void runRound() {
        try (ShardTable table = replaySteps()) {
            for (int request = 0; request < REQUEST_COUNT; request++) {
                computeScores(table, random.nextInt(MAX_CANDIDATES / 2) + 1);
            }
        }
    }

    /** Scores random rows, as many as the request has candidates. */
    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        int candidateCount = request.getColumnsList().stream()
                .mapToInt(IdColumns::countIds)
                .max()
                .orElseThrow();
        float[] scores = computeScores(servedTable, candidateCount);
        var response = ScoreResponse.newBuilder()
                .setVersions(VersionVector.newBuilder().addShards(0).addVersions(STEP_COUNT))
                .setDenseVersion(STEP_COUNT)
                .setAgeMs(random.nextInt(500))
                .setTokenReflected(true)
                .setReplica("warm-up");
        for (int index = 0; index < candidateCount; index++) {
            response.addScores(scores[index]);
        }
        return completedFuture(response.build());
    }

    @Override
    public void close() {
        memory.close();
    }

    /** An optional or list feature has one ID per candidate too, but takes the pooling path. */
    private static RowIndexes createRowIndexes(Schema schema) {
        var rowIndexes = new RowIndexes(schema.getFeatureCount(), schema.getFeatureCount() * MAX_CANDIDATES);
        int[] starts = IntStream.rangeClosed(0, MAX_CANDIDATES).toArray();
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            if (schema.getFeature(feature).isNumeric()) {
                long[] numbers = Arrays.stream(starts)
                        .mapToLong(NumericValues::encodeNumber)
                        .toArray();
                rowIndexes.addNumbers(feature, numbers, null, MAX_CANDIDATES, id -> (int) id);
            } else {
                rowIndexes.addFeature(
                        feature, MAX_CANDIDATES, schema.getFeature(feature).hasVariableIdCount() ? starts : null);
            }
        }
        Arrays.setAll(rowIndexes.getIndexes(), index -> index % (schema.getFeatureCount() * MAX_CANDIDATES));
        return rowIndexes;
    }

    private ShardTable replaySteps() {
        ShardTable table = ShardTable.createEmpty(layout, memory);
        steps.forEach(step -> table.applyStep(table.getMinVersion() + 1, 0, step, ByteString.EMPTY));
        return table;
    }

    private void encodeSteps(StepEncoder encoder, ShardTable owner) {
        var updates = new SyntheticUpdates(0.1f);
        for (int id = 0; id < ROW_COUNT; id++) {
            updates.getKeys().add(0, id);
        }
        for (int version = 1; version <= STEP_COUNT; version++) {
            EncodedStep step = encoder.encodeStep(owner, updates, 0, random);
            owner.applyStep(version, 0, step.rows(), step.optimizer());
            steps.add(step.rows());
        }
    }

    /** A branch that the warm-up never took would discard the compiled code, so some rows and shards are absent. */
    private float[] computeScores(ShardTable table, int candidateCount) {
        @Nullable ShardTable[] tables = {table, null, table};
        keys.clear();
        for (int key = 0; key < featureCount * candidateCount; key++) {
            keys.add(0, random.nextInt(2 * ROW_COUNT));
        }
        reader.readRows(tables, keys, rows, new long[tables.length], false);
        return scorer.scoreCandidates(network, keys, rows, rowIndexes, candidateCount)[0];
    }
}
