package dev.tuvalu.serving;

import dev.tuvalu.api.v1.ObjectiveScores;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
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
            ModelSettings settings, SkipFeatures skipFeatures, Scorer scorer, RequestKeyCollector keyCollector) {}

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
        Scratch scratch = getScratch();
        RowIndexes rowIndexes = read.getRowIndexes();
        int candidateCount = schema.countCandidates(request);
        scratch.keyCollector.collectKeys(request, candidateCount, read.getKeys(), rowIndexes);
        read.begin(options, true, context.getNanos());
        SkipFeatures skipFeatures = scratch.skipFeatures;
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
                settings,
                new SkipFeatures(schema, settings),
                new Scorer(schema, settings),
                new RequestKeyCollector(schema));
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
                response.addPredictions(values[0][index] * schema.getMaxValue(0));
            }
            response.addAllObjectivePredictions(listObjectiveValues(values, candidateCount));
        }
        reaction.demoteCandidates(read.getRows(), values, candidateCount);
        for (int index = 0; index < candidateCount; index++) {
            response.addScores(values[0][index] * schema.getMaxValue(0));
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
                message.addScores(values[objective][index] * schema.getMaxValue(objective));
            }
            messages.add(message.build());
        }
        return messages;
    }
}
