package dev.tuvalu.serving;

import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.RowIndexes;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.shard.read.FreshnessProof;
import dev.tuvalu.shard.read.PublicRows;
import dev.tuvalu.shard.read.ReadOptions;
import dev.tuvalu.shard.read.RowRead;
import dev.tuvalu.shard.read.RowReadPool;
import dev.tuvalu.shard.read.ShardReader;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.CompletableFuture;

/** Scores candidates on a replica. */
public final class ReplicaService implements ScoringService {
    /** One thread's reusable buffers. */
    private final class Scratch {
        final Scorer scorer = new Scorer(schema, modelSettings);
        final ColumnDeduplicator deduplicator = new ColumnDeduplicator();
    }

    private final NodeContext context;
    private final Schema schema;
    private final ModelSettings modelSettings;
    private final ShardReader reader;
    private final RowReadPool pool;
    private final Counter staleResponses;

    @SuppressWarnings("ThreadLocalUsage") // The buffers depend on this node's schema.
    private final ThreadLocal<Scratch> scratches = ThreadLocal.withInitial(() -> new Scratch());

    ReplicaService(NodeContext context, ShardReader reader) {
        this.context = context;
        this.schema = context.schema();
        this.modelSettings = ModelSettings.fromConfig(context.config());
        this.reader = reader;
        this.pool = new RowReadPool(schema);
        this.staleResponses = Counter.builder("tuvalu.serving.stale.responses")
                .description("Scoring responses that were flagged as stale")
                .register(context.metrics());
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        ReadOptions options = ReadOptions.parseOptions(
                schema,
                request.getMinToken(),
                request.hasMaxWaitMs() ? request.getMaxWaitMs() : null,
                request.getAllowStale(),
                false);
        RowRead read = pool.acquireRead();
        int idCount = 0;
        for (Column column : request.getColumnsList()) {
            idCount += column.getIdsCount();
        }
        var rowIndexes = new RowIndexes(schema.getFeatureCount(), idCount);
        int candidateCount = addKeys(request, read.getKeys(), rowIndexes);
        read.begin(options, true, context.getNanos());
        return reader.readRows(read, () -> {
            ScoreResponse response = buildScores(read, rowIndexes, candidateCount);
            pool.releaseRead(read);
            return response;
        });
    }

    /** Adds the request's keys, lists the key index of each ID in schema order, and returns the candidate count. */
    private int addKeys(ScoreRequest request, KeyBatch keys, RowIndexes rowIndexes) {
        ColumnDeduplicator deduplicator = scratches.get().deduplicator;
        int candidateCount = 0;
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            Schema.Feature definition = schema.features().get(feature);
            for (Column column : request.getColumnsList()) {
                if (column.getFeature().equals(definition.name())) {
                    int offset = rowIndexes.addFeature(feature, column.getIdsCount(), null);
                    deduplicator.addKeys(definition.table(), column, keys, rowIndexes.getIndexes(), offset);
                    candidateCount = definition.side() == Schema.Side.CANDIDATE ? column.getIdsCount() : candidateCount;
                }
            }
        }
        return candidateCount;
    }

    private ScoreResponse buildScores(RowRead read, RowIndexes rowIndexes, int candidateCount) {
        float[][] scores = scratches
                .get()
                .scorer
                .scoreCandidates(read.getNetwork(modelSettings), read.getRows(), rowIndexes, candidateCount);
        boolean isStale = reader.isStale(read);
        if (isStale) {
            staleResponses.increment();
        }
        var response = ScoreResponse.newBuilder()
                .setVersions(PublicRows.buildVersionVector(read, schema))
                .setDenseVersion(read.getVersion(schema.getDenseShard()))
                .setAgeMs(FreshnessProof.convertToMillis(read.getAgeNanos()))
                .setStale(isStale)
                .setTokenReflected(read.isTokenReflected())
                .setReplica(context.name());
        for (int index = 0; index < candidateCount; index++) {
            response.addScores(scores[0][index]);
        }
        return response.build();
    }
}
