package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.ranking.Ranker;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.skip.SkipFeatures;
import dev.tuvalu.model.skip.SkipReaction;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;

/**
 * Every row, prediction and score equals that of the reference copy at the reported versions. So all copies agree, expired rows
 * included, and no response mixes two steps of a shard.
 */
final class EqualVersionsEqualRows implements Invariant {
    private final History history;
    private final Schema schema;
    private final ModelSettings modelSettings;
    private final Ranker ranker;

    EqualVersionsEqualRows(History history) {
        this.history = history;
        this.schema = history.getSchema();
        this.modelSettings = ModelSettings.fromConfig(history.getConfig());
        this.ranker = new Ranker(schema, modelSettings);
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
        var features = new SkipFeatures(schema, modelSettings);
        int user = features.findUser(rowIndexes, 0);
        long[] demotions = {};
        if (user >= 0) {
            int shard = keys.getShard(user, schema.shardCount());
            demotions = history.getShard(shard).getDemotions(keys.getHash(user), read.getVersion(shard));
        }
        DenseNetwork decoded = DenseNetwork.decode(schema, modelSettings, network);
        var reaction = new SkipReaction(features, keys, rowIndexes, user, demotions);
        IntFunction<ScoreResponse> computeResponse = clusterVersion -> ranker.rankCandidates(
                        request, candidateCount, decoded, rows, reaction, clusterVersion)
                .build();
        ScoreResponse expected = computeResponse.apply(ClusterVersions.MAX_VERSION);
        ScoreResponse actual = response.toBuilder()
                .clearVersions()
                .clearDenseVersion()
                .clearAgeMs()
                .clearStale()
                .clearTokenReflected()
                .clearReplica()
                .build();
        // A response does not name the cluster version, on which its demoted sums depend.
        verify(
                actual.equals(expected) || actual.equals(computeResponse.apply(history.getInitialClusterVersion())),
                "Wrong scores=%s: expected=%s, read=%s",
                actual,
                expected,
                read);
    }

    private RowValue getExpectedRow(ObservedRead read, RowKey key) {
        return history.getRow(key, read.getVersion(key.selectShard(schema)));
    }
}
