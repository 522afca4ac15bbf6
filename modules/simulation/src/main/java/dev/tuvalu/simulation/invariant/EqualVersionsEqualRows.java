package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Lists;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ObjectiveScores;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.skip.SkipFeatures;
import dev.tuvalu.model.skip.SkipReaction;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/**
 * Every row, prediction and score equals that of the reference copy at the reported versions. So all copies agree, expired rows
 * included, and no response mixes two steps of a shard.
 */
final class EqualVersionsEqualRows implements Invariant {
    private final History history;
    private final Schema schema;
    private final ModelSettings modelSettings;
    private final Scorer scorer;

    EqualVersionsEqualRows(History history) {
        this.history = history;
        this.schema = history.getSchema();
        this.modelSettings = ModelSettings.fromConfig(history.getConfig());
        this.scorer = new Scorer(schema, modelSettings);
    }

    @Override
    public void checkRows(ObservedRead read, RowsRequest request, RowsResponse response) {
        int dimension = schema.dimension();
        for (int index = 0; index < request.getIdsCount(); index++) {
            var key = new RowKey(schema.findTable(request.getFeature()), request.getIds(index));
            RowValue expected = getExpectedRow(read, key);
            boolean isEqual = response.getPresent(index) == expected.isPresent()
                    && (read.node().startsWith("replica") || response.getEventCounts(index) == expected.eventCount());
            for (int element = 0; element < dimension; element++) {
                isEqual &= response.getEmbeddings(index * dimension + element)
                        == expected.getWeight(element) * RowBatch.WEIGHT_UNIT;
            }
            for (int objective = 0; objective < schema.getObjectiveCount(); objective++) {
                isEqual &= response.getBiases(index * schema.getObjectiveCount() + objective)
                        == expected.getWeight(dimension + objective) * RowBatch.WEIGHT_UNIT;
            }
            verify(isEqual, "Wrong row at index=%s: key=%s, expected=%s, read=%s", index, key, expected, read);
        }
    }

    /** Requires the request's columns to be in schema order. */
    @Override
    public void checkScores(ObservedRead read, ScoreRequest request, ScoreResponse response) {
        var keys = new KeyBatch();
        var rowIndexes = new RowIndexes(schema.getFeatureCount(), 0);
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            Column column = IdColumns.convertToIds(request.getColumns(feature));
            int[] starts = Ints.concat(new int[1], Ints.toArray(column.getIdCountsList()));
            Arrays.parallelPrefix(starts, Integer::sum);
            int table = schema.getFeature(feature).table();
            LongToIntFunction addKey = id -> {
                keys.add(table, id);
                return keys.getSize() - 1;
            };
            long[] ids = Longs.toArray(column.getIdsList());
            if (schema.getFeature(feature).isNumeric()) {
                rowIndexes.addNumbers(
                        feature, ids, starts.length > 1 ? starts : null, IdColumns.countValues(column), addKey);
            } else {
                int offset = rowIndexes.addFeature(feature, ids.length, starts.length > 1 ? starts : null);
                for (int index = 0; index < ids.length; index++) {
                    rowIndexes.getIndexes()[offset + index] = addKey.applyAsInt(ids[index]);
                }
            }
        }
        var rows = new RowBatch(schema);
        rows.reserveRows(keys.getSize());
        for (int index = 0; index < keys.getSize(); index++) {
            RowValue row = getExpectedRow(read, new RowKey(keys.getFeature(index), keys.getId(index)));
            for (int element = 0; element < rows.getRowLength(); element++) {
                rows.getWeights()[index * rows.getRowLength() + element] = row.getWeight(element);
            }
            rows.getPresence()[index] = row.isPresent();
        }
        ByteString network = history.getEncodedNetwork(response.getDenseVersion());
        int candidateCount = schema.countCandidates(request);
        float[][] values = scorer.scoreCandidates(
                DenseNetwork.decode(schema, modelSettings, network), keys, rows, rowIndexes, candidateCount);
        if (request.getIncludePredictions()) {
            verifyValues(
                    "predictions",
                    response.getPredictionsList(),
                    response.getObjectivePredictionsList(),
                    values,
                    candidateCount,
                    read);
        }
        var features = new SkipFeatures(schema, modelSettings);
        int user = features.findUser(rowIndexes, 0);
        if (user >= 0) {
            int shard = keys.getShard(user, schema.shardCount());
            long[] demotions = history.getShard(shard).getDemotions(keys.getHash(user), read.getVersion(shard));
            new SkipReaction(features, keys, rowIndexes, user, demotions)
                    .demoteCandidates(rows, values, candidateCount);
        }
        verifyValues(
                "scores", response.getScoresList(), response.getObjectiveScoresList(), values, candidateCount, read);
    }

    private void verifyValues(
            String name,
            List<Float> firstValues,
            List<ObjectiveScores> objectives,
            float[][] expectedValues,
            int candidateCount,
            ObservedRead read) {
        List<List<Float>> expected = IntStream.range(0, expectedValues.length)
                .mapToObj(objective -> Lists.transform(
                        Floats.asList(expectedValues[objective]).subList(0, candidateCount),
                        value -> value * schema.getMaxValue(objective)))
                .toList();
        verify(
                firstValues.equals(expected.getFirst()),
                "Wrong %s=%s: expected=%s, read=%s",
                name,
                firstValues,
                expected.getFirst(),
                read);
        verify(
                Lists.transform(objectives, ObjectiveScores::getScoresList)
                        .equals(expected.subList(0, schema.objectives().size())),
                "Wrong objective_%s=%s: expected=%s, read=%s",
                name,
                objectives,
                expected,
                read);
    }

    private RowValue getExpectedRow(ObservedRead read, RowKey key) {
        return history.getRow(key, read.getVersion(key.selectShard(schema)));
    }
}
