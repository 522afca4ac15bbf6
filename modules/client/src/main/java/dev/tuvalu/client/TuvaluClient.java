package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ByteBudget;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.RetryBudget;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.BarrierRequest;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.ListSourcesRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.TopologyRequest;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.client.CallPolicy.EndpointSelector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calls a cluster: routes each call, retries it and hedges it. No call blocks; one that would exceed {@link
 * ClientSettings#maxInFlightBytes} fails at once with {@code OVERLOADED}.
 */
public final class TuvaluClient implements AutoCloseable {
    /** Above a normal acknowledgement. Another node has the batch before the cluster has replaced a paused leader. */
    private static final long MIN_INGEST_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private static final long MAX_INGEST_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(300);

    /** A large batch takes longer, and costs more to repeat. */
    private static final long INGEST_HEDGE_DELAY_NANOS_PER_BYTE = 1000;

    /** The approximate memory of a call apart from its request. */
    private static final int CALL_OVERHEAD_BYTES = 2048;

    private final ClientSettings settings;
    private final ClientRuntime runtime;
    private final TopologyTracker tracker;
    private final ByteBudget ingestBytes;
    private final ByteBudget readBytes;
    private final RetryBudget ingestBudget;
    private final RetryHorizon retryHorizon;
    private final ScoreBatcher batcher;
    private final ReadRouter<ScoreResponse> scoreRouter;
    private final ReadRouter<RowsResponse> rowsRouter;

    private TuvaluClient(List<String> seedUrls, ClientSettings settings, ClientRuntime runtime) {
        checkArgument(!seedUrls.isEmpty(), "seedUrls is empty; expected the URL of at least one node");
        this.settings = settings;
        this.runtime = runtime;
        ingestBudget = CallPolicy.createBudget(runtime);
        tracker = new TopologyTracker(seedUrls, settings, runtime);
        ingestBytes = new ByteBudget("maxInFlightBytes", settings.maxInFlightBytes());
        readBytes = new ByteBudget("maxInFlightBytes", settings.maxInFlightBytes());
        retryHorizon = new RetryHorizon(runtime, tracker::getHorizonPeriod, tracker::estimateUnixMillis);
        batcher = new ScoreBatcher(
                runtime, () -> tracker.getResolvedTopology().topology().getDimension());
        scoreRouter = new ReadRouter<>(
                runtime, settings, () -> tracker.getResolvedTopology().replicas(), ScoreResponse::getAgeMs);
        rowsRouter = new ReadRouter<>(
                runtime, settings, () -> tracker.getResolvedTopology().replicas(), ignored -> 0);
    }

    /**
     * Blocks until one of {@code seedUrls} has returned the topology, from which the other nodes are discovered.
     *
     * @throws TuvaluException if the API token is refused, or no seed responds within the read timeout
     */
    public static TuvaluClient connect(List<String> seedUrls, ClientSettings settings) {
        try {
            return connectAsync(seedUrls, settings, new GrpcRuntime(settings)).join();
        } catch (CompletionException error) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(error.getCause()));
            throw error;
        }
    }

    /** Connects like {@link #connect}, without blocking, on a runtime that the client then owns. */
    public static CompletableFuture<TuvaluClient> connectAsync(
            List<String> seedUrls, ClientSettings settings, ClientRuntime runtime) {
        var client = new TuvaluClient(seedUrls, settings, runtime);
        return client.tracker.startTracking().thenApply(ignored -> client).whenComplete((unusedResult, error) -> {
            if (error != null) {
                client.close();
            }
        });
    }

    /** Returns the latest known topology, without a call. */
    public Topology getTopology() {
        return tracker.getResolvedTopology().topology();
    }

    /** Reads the topology of an ingest node. Unlike {@link #getTopology}, its actions are never older than this call. */
    public CompletableFuture<Topology> fetchTopology() {
        return callIngestNode(TopologyRequest.getDefaultInstance(), TopologyTracker::fetchTopology);
    }

    /**
     * Saves a batch. After any failure, sending the same request again is safe within the retry horizon. Later, a request object
     * that may have been saved fails with {@code INVALID_ARGUMENT}.
     */
    public CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request) {
        return sendEvents(request, CallListener.NONE);
    }

    public CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request, CallListener listener) {
        RoutingHash routingHash;
        try {
            routingHash = RoutingHash.compute(request);
        } catch (TuvaluException error) {
            return CompletableFuture.failedFuture(error);
        }
        CallPolicy<TokenResponse> policy =
                createIngestPolicy(request, (previous, pending) -> selectLeader(routingHash, previous, pending));
        return startWrite(policy, listener, request, NodeCalls::sendEvents);
    }

    /** Returns the offset of every source, such as a Kafka partition. */
    public CompletableFuture<SourceList> listSources() {
        return callIngestNode(ListSourcesRequest.getDefaultInstance(), NodeCalls::listSources);
    }

    /** Sets and removes offsets of sources. Retries are as for {@link #deleteRows}. */
    public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
        return startWrite(request, NodeCalls::updateSources);
    }

    /** Returns a token that covers every event acknowledged before this call. */
    public CompletableFuture<TokenResponse> createBarrier() {
        return callIngestNode(BarrierRequest.getDefaultInstance(), NodeCalls::createBarrier);
    }

    /**
     * Deletes rows after every event acknowledged before this call. They are absent where the token is reflected. After any
     * failure, sending the same request again is safe within the retry horizon.
     */
    public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
        return startWrite(request, NodeCalls::deleteRows);
    }

    /** Saves one row operation of a restore or an import. Retries are as for {@link #deleteRows}. */
    public CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request) {
        return startWrite(request, NodeCalls::sendOperation);
    }

    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        return scoreCandidates(request, CallListener.NONE);
    }

    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request, CallListener listener) {
        CallPolicy<ScoreResponse> policy = scoreRouter.createPolicy(
                getWaitMillis(request.getMinToken(), request.hasMaxWaitMs(), request.getMaxWaitMs()));
        if (batcher.isBatchable(request)) {
            return startCall(
                    readBytes,
                    policy.withSelector(batcher.wrapSelector(policy.selector())),
                    listener,
                    request,
                    endpoint -> batcher.scoreCandidates(endpoint, request));
        }
        return startCall(
                readBytes,
                policy,
                listener,
                request,
                endpoint -> endpoint.getNode().scoreCandidates(request));
    }

    /** Reads rows from a replica. Event counts are on trainers only: use a {@link NodeClient} for them. */
    public CompletableFuture<RowsResponse> getRows(RowsRequest request) {
        CallPolicy<RowsResponse> policy = rowsRouter.createPolicy(
                getWaitMillis(request.getMinToken(), request.hasMaxWaitMs(), request.getMaxWaitMs()));
        return startCall(
                readBytes,
                policy,
                CallListener.NONE,
                request,
                endpoint -> endpoint.getNode().getRows(request));
    }

    /** Fails the calls in flight with {@code UNAVAILABLE}. */
    @Override
    public void close() {
        tracker.close();
        runtime.close();
    }

    ClientRuntime getRuntime() {
        return runtime;
    }

    private <R> CompletableFuture<R> startCall(
            ByteBudget budget,
            CallPolicy<R> policy,
            CallListener listener,
            MessageLite request,
            Function<Endpoint, CompletableFuture<R>> operation) {
        int sizeBytes = request.getSerializedSize();
        int maxBytes =
                request instanceof SendOperationRequest ? Limits.MAX_OPERATION_REQUEST_BYTES : Limits.MAX_REQUEST_BYTES;
        try {
            if (sizeBytes > maxBytes) {
                throw ErrorMessages.createRequestTooLarge(sizeBytes, maxBytes);
            }
            budget.acquireBytes((long) sizeBytes + CALL_OVERHEAD_BYTES);
        } catch (TuvaluException error) {
            return CompletableFuture.failedFuture(error);
        }
        // A separate future releases the bytes before the caller's callbacks run, and leaves errors unwrapped.
        var result = new CompletableFuture<R>();
        Futures.addCallback(RetryingCall.startCall(runtime, policy, listener, operation), (response, error) -> {
            budget.releaseBytes((long) sizeBytes + CALL_OVERHEAD_BYTES);
            if (error == null) {
                result.complete(response);
            } else {
                result.completeExceptionally(error);
            }
        });
        return result;
    }

    private <R> CompletableFuture<R> callIngestNode(
            MessageLite request, Function<NodeCalls, CompletableFuture<R>> call) {
        CallPolicy<R> policy = createIngestPolicy(request, this::selectIngestNode);
        return startCall(ingestBytes, policy, CallListener.NONE, request, endpoint -> call.apply(endpoint.getNode()));
    }

    private <Q extends Message> CompletableFuture<TokenResponse> startWrite(
            Q request, BiFunction<NodeCalls, Q, CompletableFuture<TokenResponse>> call) {
        return startWrite(createIngestPolicy(request, this::selectIngestNode), CallListener.NONE, request, call);
    }

    private <Q extends Message> CompletableFuture<TokenResponse> startWrite(
            CallPolicy<TokenResponse> policy,
            CallListener listener,
            Q request,
            BiFunction<NodeCalls, Q, CompletableFuture<TokenResponse>> call) {
        try {
            RequestStrings.validateStrings(request);
        } catch (TuvaluException error) {
            return CompletableFuture.failedFuture(error);
        }
        Function<Function<Endpoint, Q>, CompletableFuture<TokenResponse>> startAttempts = createAttempt -> startCall(
                ingestBytes,
                policy,
                listener,
                request,
                endpoint -> call.apply(endpoint.getNode(), createAttempt.apply(endpoint)));
        // A source's offset never expires.
        return request instanceof SendEventsRequest batch && batch.hasSource()
                ? startAttempts.apply(endpoint -> request)
                : retryHorizon.startWrite(request, startAttempts);
    }

    private <R> CallPolicy<R> createIngestPolicy(MessageLite request, EndpointSelector selector) {
        long hedgeDelayNanos =
                MIN_INGEST_HEDGE_DELAY_NANOS + INGEST_HEDGE_DELAY_NANOS_PER_BYTE * request.getSerializedSize();
        return CallPolicy.createFixedPolicy(
                "ingest node",
                selector,
                ingestBudget,
                Math.min(hedgeDelayNanos, MAX_INGEST_HEDGE_DELAY_NANOS),
                settings.ingestTimeout().toNanos());
    }

    private static long getWaitMillis(String minToken, boolean hasMaxWait, int maxWaitMillis) {
        if (minToken.isEmpty()) {
            return 0;
        }
        return hasMaxWait ? Integer.toUnsignedLong(maxWaitMillis) : Limits.DEFAULT_WAIT_MILLIS;
    }

    /**
     * Every ingest node forwards batches to their leaders, so a suspected leader can be bypassed. Returns null while a responsive
     * node has the batch, because a repetition would only add to the load that delays it.
     */
    private @Nullable Endpoint selectLeader(
            RoutingHash routingHash, @Nullable Endpoint previous, List<Endpoint> pendingEndpoints) {
        ResolvedTopology resolved = tracker.getResolvedTopology();
        int partitionCount = resolved.topology().getPartitionLeadersCount();
        Endpoint leader = partitionCount == 0 ? null : resolved.findLeader(routingHash.selectPartition(partitionCount));
        if (leader != null && !leader.isSuspected()) {
            return pendingEndpoints.contains(leader) ? null : leader;
        }
        return pendingEndpoints.stream().allMatch(Endpoint::isSuspected)
                ? selectIngestNode(previous, pendingEndpoints)
                : null;
    }

    /** A node with a pending attempt is excluded, because it repeats that attempt itself at each new leader. */
    private @Nullable Endpoint selectIngestNode(@Nullable Endpoint previous, List<Endpoint> pendingEndpoints) {
        return tracker.getResolvedTopology().ingestNodes().selectEndpoint(previous, pendingEndpoints);
    }
}
