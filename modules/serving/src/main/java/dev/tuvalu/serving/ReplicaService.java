package dev.tuvalu.serving;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.ranking.Ranker;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Scores candidates on a replica. */
public final class ReplicaService implements ScoringService {
    /** A request uses one instance from its beginning to its end, although the configuration may change meanwhile. */
    private record Model(Schema schema, ModelSettings settings) {}

    /** One thread's reusable buffers. A reference to the service would keep a stopped node in memory as long as the thread. */
    private record Scratch(Model model, SkipFeatures skipFeatures, Ranker ranker, RequestKeyCollector keyCollector) {}

    private final NodeContext context;
    private final Supplier<Model> currentModel;
    private final ShardReader reader;
    private final RowReadPool pool;
    private final Counter staleResponses;

    @SuppressWarnings("ThreadLocalUsage") // The buffers depend on this node's schema.
    private final ThreadLocal<Scratch> scratches;

    ReplicaService(NodeContext context, ShardReader reader) {
        this.context = context;
        this.currentModel = context.liveConfig()
                .followConfig(config -> new Model(Schema.fromConfig(config), ModelSettings.fromConfig(config)));
        this.reader = reader;
        this.pool = new RowReadPool();
        this.scratches = ThreadLocal.withInitial(() -> createScratch(currentModel.get()));
        this.staleResponses = Counter.builder("tuvalu.serving.stale.responses")
                .description("Scoring responses that were flagged as stale")
                .register(context.metrics());
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        ReadOptions options = reader.parseOptions(
                request.getMinToken(), request.hasMaxWaitMs() ? request.getMaxWaitMs() : null, request.getAllowStale());
        Model model = currentModel.get();
        RowRead read = pool.acquireRead(model.schema);
        Scratch scratch = getScratch(model);
        RowIndexes rowIndexes = read.getRowIndexes();
        int candidateCount = model.schema.countCandidates(request);
        scratch.keyCollector.collectKeys(request, candidateCount, read.getKeys(), rowIndexes);
        read.begin(request.getRequireDense() ? options.withDenseRequired() : options, true, context.getNanos());
        SkipFeatures skipFeatures = scratch.skipFeatures;
        int user = skipFeatures.findUser(rowIndexes, 0);
        if (user >= 0) {
            read.requestDemotions(read.getKeys().getHash(user));
        }
        return reader.readRows(read, () -> {
            ScoreResponse response = buildScores(getScratch(model), request, candidateCount, read);
            pool.releaseRead(read);
            return response;
        });
    }

    /** Returns this thread's buffers for {@code model}. */
    @SuppressWarnings("ReferenceEquality") // There is one instance per configuration.
    private Scratch getScratch(Model model) {
        if (scratches.get().model != model) {
            scratches.set(createScratch(model));
        }
        return scratches.get();
    }

    private static Scratch createScratch(Model model) {
        return new Scratch(
                model,
                new SkipFeatures(model.schema, model.settings),
                new Ranker(model.schema, model.settings),
                new RequestKeyCollector(model.schema));
    }

    private ScoreResponse buildScores(Scratch scratch, ScoreRequest request, int candidateCount, RowRead read) {
        Schema schema = scratch.model.schema;
        DenseNetwork network = read.getNetwork(scratch.model.settings);
        RowIndexes rowIndexes = read.getRowIndexes();
        rowIndexes.omitFeatures(network.getDisabledFeatures(), candidateCount);
        var reaction = new SkipReaction(
                scratch.skipFeatures,
                read.getKeys(),
                rowIndexes,
                scratch.skipFeatures.findUser(rowIndexes, 0),
                read.getDemotions());
        ScoreResponse.Builder response =
                scratch.ranker.rankCandidates(request, candidateCount, network, read.getRows(), reaction);
        boolean isStale = reader.isStale(read);
        if (isStale) {
            staleResponses.increment();
        }
        return response.setVersions(PublicRows.buildVersionVector(read, schema))
                .setDenseVersion(read.getVersion(schema.getDenseShard()))
                .setAgeMs(FreshnessProof.convertToMillis(read.getAgeNanos()))
                .setStale(isStale)
                .setTokenReflected(read.isTokenReflected())
                .setReplica(context.name())
                .build();
    }
}
