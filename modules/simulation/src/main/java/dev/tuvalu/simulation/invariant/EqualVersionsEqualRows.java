package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.ranking.Ranker;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.skip.SkipFeatures;
import dev.tuvalu.model.skip.SkipReaction;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.table.skip.SwipeEntry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private final Map<Schema, Scorer> scorers = new HashMap<>();
    private final Map<Schema, Ranker> rankers = new HashMap<>();

    EqualVersionsEqualRows(History history) {
        this.history = history;
        this.schema = history.getSchema();
        this.modelSettings = ModelSettings.fromConfig(history.getConfig());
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
            for (int objective = 0; objective < schema.biasCount(); objective++) {
                isEqual &= response.getBiases(index * schema.biasCount() + objective)
                        == expected.getWeight(dimension + objective) * RowBatch.WEIGHT_UNIT;
            }
            verify(isEqual, "Wrong row at index=%s: key=%s, expected=%s, read=%s", index, key, expected, read);
        }
    }

    /** Requires the request's columns to be in schema order. Every schema that accepts the request must give its scores, and one the whole response. */
    @Override
    public void checkScores(ObservedRead read, ScoreRequest request, ScoreResponse response) {
        ScoreResponse actual = response.toBuilder()
                .clearVersions()
                .clearDenseVersion()
                .clearAgeMs()
                .clearStale()
                .clearTokenReflected()
                .clearReplica()
                .build();
        List<ScoreResponse> expected = history.getSchemas().stream()
                .filter(candidate -> candidate.getFeatureCount() >= request.getColumnsCount()
                        && candidate
                                .objectives()
                                .containsAll(request.getObjectiveWeightsMap().keySet()))
                .map(candidate -> computeResponse(candidate, read, request, response.getDenseVersion(), actual))
                .toList();
        verify(
                expected.contains(actual)
                        && expected.stream()
                                .allMatch(other -> other.getScoresList().equals(actual.getScoresList())),
                "Wrong scores=%s: expected=%s, read=%s",
                actual,
                expected,
                read);
    }

    private ScoreResponse computeResponse(
            Schema schema, ObservedRead read, ScoreRequest request, long denseVersion, ScoreResponse actual) {
        DenseNetwork network = history.decodeNetwork(history.getEncodedNetwork(denseVersion));
        int candidateCount = schema.countCandidates(request);
        var keys = new KeyBatch();
        var rowIndexes = new RowIndexes(schema.getFeatureCount(), 0);
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            if (feature >= request.getColumnsCount() || (network.getDisabledFeatures() >>> feature & 1) == 1) {
                rowIndexes.addFeature(feature, 0, new int[candidateCount + 1]);
                continue;
            }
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
        var features = new SkipFeatures(schema, modelSettings);
        int user = features.findUser(rowIndexes, 0);
        long[] demotions = {};
        if (user >= 0) {
            int shard = keys.getShard(user, schema.shardCount());
            demotions = history.getShard(shard).getDemotions(keys.getHash(user), read.getVersion(shard));
        }
        DenseNetwork resized = network.resizeTo(new ModelShape(schema, modelSettings));
        ScoreResponse expected = rankers.computeIfAbsent(schema, _ -> new Ranker(schema, modelSettings))
                .rankCandidates(
                        request,
                        candidateCount,
                        resized,
                        rows,
                        new SkipReaction(features, keys, rowIndexes, user, demotions))
                .build();
        // The reference checks only the order of demoted scores, whose bits must be equal on every replica too.
        if (expected.equals(actual)) {
            int[] depths = user >= 0 && rows.getPresence()[user]
                    ? computeDepths(keys, rowIndexes, keys.getId(user), demotions, candidateCount)
                    : new int[candidateCount];
            Scorer scorer = scorers.computeIfAbsent(schema, _ -> new Scorer(schema, modelSettings));
            new ReferenceRanking(
                            schema,
                            request,
                            scorer.scoreCandidates(resized, keys, rows, rowIndexes, candidateCount),
                            depths)
                    .checkResponse(actual);
        }
        return expected;
    }

    /** {@code demotions} has the tags of the user's demoted categories, the most recently skipped one first. */
    private int[] computeDepths(
            KeyBatch keys, RowIndexes rowIndexes, long userId, long[] demotions, int candidateCount) {
        int feature = modelSettings.findResponsiveFeature(schema, Schema.Side.CANDIDATE);
        long salt = KeyBatch.hashKey(schema.getFeature(feature).name().hashCode(), userId);
        return IntStream.range(0, candidateCount)
                .map(candidate -> IntStream.range(
                                rowIndexes.getStart(feature, candidate), rowIndexes.getStart(feature, candidate + 1))
                        .mapToLong(offset -> SwipeEntry.computeTag(
                                salt, keys.getId(rowIndexes.getIndexes()[offset])))
                        .mapToInt(tag -> Longs.indexOf(demotions, tag))
                        .map(index -> index < 0 ? 0 : demotions.length - index)
                        .max()
                        .orElse(0))
                .toArray();
    }

    private RowValue getExpectedRow(ObservedRead read, RowKey key) {
        return history.getRow(key, read.getVersion(key.selectShard(schema)));
    }
}
