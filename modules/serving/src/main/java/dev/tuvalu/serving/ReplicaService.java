package dev.tuvalu.serving;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ObjectiveScores;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.skip.SkipFeatures;
import dev.tuvalu.model.skip.SkipReaction;
import dev.tuvalu.shard.read.FreshnessProof;
import dev.tuvalu.shard.read.PublicRows;
import dev.tuvalu.shard.read.ReadOptions;
import dev.tuvalu.shard.read.RowRead;
import dev.tuvalu.shard.read.RowReadPool;
import dev.tuvalu.shard.read.ShardReader;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Scores candidates on a replica. */
public final class ReplicaService implements ScoringService {
    /** One thread's reusable buffers. A reference to the service would keep a stopped node in memory as long as the thread. */
    private record Scratch(
            ModelSettings settings, SkipFeatures skipFeatures, Scorer scorer, ColumnDeduplicator deduplicator) {}

    private final NodeContext context;
    private final Schema schema;
    private final Supplier<ModelSettings> modelSettings;
    private final ShardReader reader;
    private final RowReadPool pool;
    private final Counter staleResponses;

    @SuppressWarnings("ThreadLocalUsage") // The buffers depend on this node's schema.
    private final ThreadLocal<Scratch> scratches;

    ReplicaService(NodeContext context, ShardReader reader) {
        this.context = context;
        this.schema = context.schema();
        this.modelSettings = context.liveConfig().followConfig(ModelSettings::fromConfig);
        this.reader = reader;
        this.pool = new RowReadPool(schema);
        this.scratches = ThreadLocal.withInitial(() -> createScratch(modelSettings.get()));
        this.staleResponses = Counter.builder("tuvalu.serving.stale.responses")
                .description("Scoring responses that were flagged as stale")
                .register(context.metrics());
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        ReadOptions options = reader.parseOptions(
                request.getMinToken(), request.hasMaxWaitMs() ? request.getMaxWaitMs() : null, request.getAllowStale());
        RowRead read = pool.acquireRead();
        int idCount = 0;
        for (Column column : request.getColumnsList()) {
            idCount += IdColumns.countIds(column);
        }
        var rowIndexes = new RowIndexes(schema.getFeatureCount(), idCount);
        int candidateCount = schema.countCandidates(request);
        addKeys(request, candidateCount, read.getKeys(), rowIndexes);
        read.begin(options, true, context.getNanos());
        SkipFeatures skipFeatures = getScratch().skipFeatures;
        int user = skipFeatures.findUser(rowIndexes, 0);
        if (user >= 0) {
            read.requestDemotions(read.getKeys().getHash(user));
        }
        return reader.readRows(read, () -> {
            var reaction = new SkipReaction(skipFeatures, read.getKeys(), rowIndexes, user, read.getDemotions());
            ScoreResponse response = buildScores(read, reaction, candidateCount, request.getIncludePredictions());
            pool.releaseRead(read);
            return response;
        });
    }

    /** Returns this thread's buffers for the current settings. */
    private Scratch getScratch() {
        ModelSettings settings = modelSettings.get();
        if (!scratches.get().settings.equals(settings)) {
            scratches.set(createScratch(settings));
        }
        return scratches.get();
    }

    private Scratch createScratch(ModelSettings settings) {
        return new Scratch(
                settings, new SkipFeatures(schema, settings), new Scorer(schema, settings), new ColumnDeduplicator());
    }

    /** Adds the request's keys, and lists the key index of each ID in schema order. */
    private void addKeys(ScoreRequest request, int candidateCount, KeyBatch keys, RowIndexes rowIndexes) {
        ColumnDeduplicator deduplicator = scratches.get().deduplicator;
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            Schema.Feature definition = schema.getFeature(feature);
            Column column = IdColumns.convertToIds(findColumn(request, definition));
            if (definition.isNumeric()) {
                rowIndexes.addNumbers(
                        feature,
                        Longs.toArray(column.getIdsList()),
                        computeIdStarts(column, definition.side(), candidateCount),
                        definition.side() == Schema.Side.REQUEST ? 1 : candidateCount,
                        id -> {
                            keys.add(definition.table(), id);
                            return keys.getSize() - 1;
                        });
                continue;
            }
            int offset = rowIndexes.addFeature(
                    feature,
                    column.getIdsCount(),
                    definition.hasVariableIdCount()
                            ? computeIdStarts(column, definition.side(), candidateCount)
                            : null);
            if (column.getIdsCount() > 0) {
                deduplicator.addKeys(definition.table(), column, keys, rowIndexes.getIndexes(), offset);
            }
        }
    }

    /** Returns an empty column for an omitted feature. */
    private static Column findColumn(ScoreRequest request, Schema.Feature feature) {
        for (Column column : request.getColumnsList()) {
            if (column.getFeature().equals(feature.name())) {
                return column;
            }
        }
        return Column.getDefaultInstance();
    }

    /** Returns the {@code starts} of {@link RowIndexes#addFeature}. */
    private static int[] computeIdStarts(Column column, Schema.Side side, int candidateCount) {
        if (side == Schema.Side.REQUEST) {
            return new int[] {0, column.getIdsCount()};
        }
        var starts = new int[candidateCount + 1];
        for (int candidate = 0; candidate < candidateCount; candidate++) {
            starts[candidate + 1] = starts[candidate] + IdColumns.getIdCount(column, candidate);
        }
        return starts;
    }

    private ScoreResponse buildScores(
            RowRead read, SkipReaction reaction, int candidateCount, boolean includePredictions) {
        Scratch scratch = getScratch();
        float[][] values = scratch.scorer.scoreCandidates(
                read.getNetwork(scratch.settings),
                read.getKeys(),
                read.getRows(),
                reaction.rowIndexes(),
                candidateCount);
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
        if (includePredictions) {
            for (int index = 0; index < candidateCount; index++) {
                response.addPredictions(values[0][index]);
            }
            response.addAllObjectivePredictions(listObjectiveValues(values, candidateCount));
        }
        reaction.demoteCandidates(read.getRows(), values, candidateCount);
        for (int index = 0; index < candidateCount; index++) {
            response.addScores(values[0][index]);
        }
        return response.addAllObjectiveScores(listObjectiveValues(values, candidateCount))
                .build();
    }

    private List<ObjectiveScores> listObjectiveValues(float[][] values, int candidateCount) {
        var messages = new ArrayList<ObjectiveScores>();
        for (int objective = 0; objective < schema.objectives().size(); objective++) {
            var message = ObjectiveScores.newBuilder()
                    .setObjective(schema.objectives().get(objective));
            for (int index = 0; index < candidateCount; index++) {
                message.addScores(values[objective][index]);
            }
            messages.add(message.build());
        }
        return messages;
    }
}
