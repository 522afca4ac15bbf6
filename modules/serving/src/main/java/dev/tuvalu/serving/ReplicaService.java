package dev.tuvalu.serving;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RecentQueueWait;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.model.ModelSettings;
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
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Scores candidates on a replica. */
public final class ReplicaService implements ScoringService {
    /** One thread's reusable buffers. A reference to the service would keep a stopped node in memory as long as the thread. */
    private record Scratch(
            ModelSettings settings, SkipFeatures skipFeatures, Ranker ranker, RequestKeyCollector keyCollector) {}

    private final NodeContext context;
    private final Schema schema;
    private final Supplier<ModelSettings> modelSettings;
    private final ShardReader reader;
    private final IntSupplier clusterVersion;
    private final RowReadPool pool;
    private final Counter staleResponses;
    private final RecentQueueWait queueWait;

    @SuppressWarnings("ThreadLocalUsage") // The buffers depend on this node's schema.
    private final ThreadLocal<Scratch> scratches;

    ReplicaService(NodeContext context, ShardReader reader, IntSupplier clusterVersion) {
        this.context = context;
        this.schema = context.schema();
        this.modelSettings = context.liveConfig().followConfig(ModelSettings::fromConfig);
        this.reader = reader;
        this.clusterVersion = clusterVersion;
        this.queueWait = new RecentQueueWait(context::getNanos);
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
            ScoreResponse response = buildScores(request, candidateCount, read, reaction);
            pool.releaseRead(read);
            return response;
        });
    }

    @Override
    public void recordQueueWait(long waitNanos) {
        queueWait.recordWait(waitNanos);
    }

    public RecentQueueWait getQueueWait() {
        return queueWait;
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
                new Ranker(schema, settings),
                new RequestKeyCollector(schema));
    }

    private ScoreResponse buildScores(ScoreRequest request, int candidateCount, RowRead read, SkipReaction reaction) {
        Scratch scratch = getScratch();
        ScoreResponse.Builder response = scratch.ranker.rankCandidates(
                request,
                candidateCount,
                read.getNetwork(scratch.settings),
                read.getRows(),
                reaction,
                clusterVersion.getAsInt());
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
