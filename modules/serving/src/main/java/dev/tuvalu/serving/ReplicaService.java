package dev.tuvalu.serving;

import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.model.ModelSettings;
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
        float[] scores = new float[0];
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
        var rowIndexes = new int[idCount];
        int candidateCount = addKeys(request, read.getKeys(), rowIndexes);
        read.begin(options, true, context.getNanos());
        return reader.readRows(read, () -> {
            ScoreResponse response = buildScores(read, rowIndexes, candidateCount);
            pool.releaseRead(read);
            return response;
        });
    }

    /** Adds the request's keys, lists the key index of each ID in schema order, and returns the candidate count. */
    private int addKeys(ScoreRequest request, KeyBatch keys, int[] rowIndexes) {
        ColumnDeduplicator deduplicator = scratches.get().deduplicator;
        int offset = 0;
        int candidateCount = 0;
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            Schema.Feature definition = schema.features().get(feature);
            for (Column column : request.getColumnsList()) {
                if (column.getFeature().equals(definition.name())) {
                    deduplicator.addKeys(feature, column, keys, rowIndexes, offset);
                    offset += column.getIdsCount();
                    candidateCount = definition.side() == Schema.Side.CANDIDATE ? column.getIdsCount() : candidateCount;
                }
            }
        }
        return candidateCount;
    }

    private ScoreResponse buildScores(RowRead read, int[] rowIndexes, int candidateCount) {
        Scratch scratch = scratches.get();
        if (scratch.scores.length < candidateCount) {
            scratch.scores = new float[candidateCount];
        }
        scratch.scorer.scoreCandidates(
                read.getNetwork(modelSettings), read.getRows(), rowIndexes, candidateCount, scratch.scores);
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
            response.addScores(scratch.scores[index]);
        }
        return response.build();
    }
}
