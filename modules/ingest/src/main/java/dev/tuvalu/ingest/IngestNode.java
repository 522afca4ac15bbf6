package dev.tuvalu.ingest;

import static dev.tuvalu.core.runtime.LoopFutures.callOnLoop;

import com.google.common.primitives.Longs;
import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.FingerprintPages;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.PartitionStatus;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.IngestMethods;
import dev.tuvalu.core.cluster.TokenIssuer;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.UndoneRanges;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Problem;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.ingest.clock.ClockExchange;
import dev.tuvalu.ingest.deduplication.FingerprintEditor;
import dev.tuvalu.ingest.deduplication.FingerprintRestores;
import dev.tuvalu.ingest.deduplication.FingerprintSet;
import dev.tuvalu.ingest.operation.BarrierRounds;
import dev.tuvalu.ingest.operation.OperationSequencer;
import dev.tuvalu.ingest.operation.OperationValidator;
import dev.tuvalu.ingest.operation.TokenMerger;
import dev.tuvalu.ingest.partition.IngestMetrics;
import dev.tuvalu.ingest.partition.IngestMetrics.Refusal;
import dev.tuvalu.ingest.partition.Partition;
import dev.tuvalu.ingest.partition.Partition.Progress;
import dev.tuvalu.ingest.partition.Partition.State;
import dev.tuvalu.ingest.partition.PartitionContext;
import dev.tuvalu.ingest.partition.PartitionLeader;
import dev.tuvalu.ingest.partition.RepairGuard;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import dev.tuvalu.ingest.proto.ConfirmOffsetRequest;
import dev.tuvalu.ingest.proto.ConfirmOffsetResponse;
import dev.tuvalu.ingest.proto.GetHeadsRequest;
import dev.tuvalu.ingest.proto.GetHeadsResponse;
import dev.tuvalu.ingest.proto.ListPartitionSourcesRequest;
import dev.tuvalu.ingest.proto.ReadStateRequest;
import dev.tuvalu.ingest.proto.ReadStateResponse;
import dev.tuvalu.ingest.source.SourceRequests;
import dev.tuvalu.model.dense.DenseModels;
import dev.tuvalu.model.dense.LabelTotals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The ingest role. It accepts any batch, leads the partitions that the placement assigns to it, and forwards the other
 * batches to their leaders. Thread-safe.
 */
public final class IngestNode implements IngestService {
    /** The most heap that one unit of {@code ingest.max_fingerprints} takes, with its part of the reserve. */
    public static final int FINGERPRINT_HEAP_BYTES =
            FingerprintSet.HEAP_BYTES + FingerprintSet.HEAP_BYTES / IngestSettings.FINGERPRINTS_PER_RESERVE;

    private static final int MAX_COALESCED_BATCH_BYTES = 128 << 10;

    private static final TokenResponse FENCED_RESPONSE =
            TokenResponse.newBuilder().setFenced(true).build();

    private final NodeContext context;
    private final Cluster cluster;
    private final IngestSettings settings;
    private final IngestMetrics metrics;
    private final RequestDeadlines deadlines;
    private final PendingBytes pendingBytes;
    private final DiskAdmission diskAdmission;
    private final List<Partition> partitions = new ArrayList<>();
    private final List<LeaderRouter> batchRouters = new ArrayList<>();
    private final List<BatchForwarder> forwarders = new ArrayList<>();
    private final List<BatchCoalescer> coalescers = new ArrayList<>();
    private final LeaderRouter barrierRouter;
    private final BarrierRounds barriers;
    private final BarrierRounds proofBarriers;
    private final OperationSequencer sequencer;
    private final ClockExchange clockExchange;
    private final AtomicBoolean hasReceivedEvents = new AtomicBoolean();
    private final TokenMerger tokenMerger;

    public IngestNode(NodeContext context, Cluster cluster, Storage storage) {
        this.context = context;
        this.cluster = cluster;
        this.settings = IngestSettings.fromConfig(context.config(), context.schema());
        this.metrics = new IngestMetrics(context.metrics());
        this.deadlines = new RequestDeadlines(
                context.controlLoop(), context.liveConfig().followConfig(IngestSettings::readRetryHorizon));
        this.pendingBytes = new PendingBytes(settings.maxPendingBytes());
        int partitionCount = context.schema().partitionCount();
        this.diskAdmission = new DiskAdmission(context, storage, this::estimateClusterBacklog);
        this.barrierRouter = new LeaderRouter(context.controlLoop(), cluster, settings.requestTimeout());
        this.barriers = new BarrierRounds(context.controlLoop(), cluster, barrierRouter, partitionCount, true);
        this.proofBarriers = new BarrierRounds(context.controlLoop(), cluster, barrierRouter, partitionCount, false);
        this.sequencer = new OperationSequencer(
                context.controlLoop(),
                barriers,
                partitionCount,
                settings.requestTimeout(),
                deadlines,
                batch -> routeBatch(batch).thenApply(AppendBatchResponse::getOffset));
        this.clockExchange = new ClockExchange(
                context.controlLoop(), cluster, partitionCount, index -> readLocalHead(index, /* isUrgent= */ true));
        for (int index = 0; index < partitionCount; index++) {
            var partition = new Partition(
                    PartitionContext.create(
                            index,
                            context,
                            cluster.getClock(),
                            clockExchange,
                            storage,
                            settings,
                            () -> cluster.getView().getClusterVersion(),
                            deadlines,
                            sequencer,
                            metrics),
                    cluster);
            partitions.add(partition);
            batchRouters.add(new LeaderRouter(partition.getLoop(), cluster, settings.requestTimeout()));
            forwarders.add(new BatchForwarder(partition.getLoop(), cluster, deadlines));
            coalescers.add(new BatchCoalescer(partition.getLoop(), cluster.getClock()));
        }
        this.tokenMerger = new TokenMerger(
                request -> callLeader(request.getPartition(), LeaderMethods.CONFIRM_OFFSET, request),
                partitions.size());
    }

    /** Registers the handlers and starts following the placement. */
    public void start() {
        EventLoop controlLoop = context.controlLoop();
        Transport transport = context.transport();
        transport.register(LeaderMethods.APPEND_BATCH, this::appendForwardedBatch);
        transport.register(LeaderMethods.CONFIRM_OFFSET, this::confirmOffset);
        transport.register(LeaderMethods.GET_HEADS, this::readLocalHeads);
        transport.register(LeaderMethods.LIST_SOURCES, this::listLocalSources);
        transport.register(LeaderMethods.READ_FINGERPRINTS, this::readLocalFingerprints);
        transport.register(ClockExchange.EXCHANGE_CLOCKS, clockExchange::respondToExchange);
        transport.register(LeaderMethods.READ_STATE, this::readLocalState);
        transport.register(FingerprintEditor.READ_COPY, this::readLocalCopy);
        transport.registerStream(
                IngestMethods.FOLLOW_EVENTS,
                (first, stream) -> partitions.get(first.getPartition()).acceptWorker(first, stream));
        transport.register(
                IngestMethods.GET_BARRIER,
                _ -> callOnLoop(controlLoop, proofBarriers::requestBarrier, Function.identity()));
        metrics.registerGauges(partitions);
        cluster.addListener(this::applyPlacement);
        controlLoop.execute(this::applyPlacement);
        clockExchange.start();
        controlLoop.execute(deadlines::detectPauses);
        controlLoop.execute(diskAdmission::updatePeriodically);
    }

    /** Returns whether every partition has a live leader, and this node has recovered those that it leads. */
    public boolean isReady() {
        ClusterView view = cluster.getView();
        return IntStream.range(0, partitions.size()).allMatch(index -> {
            String leader = view.getPartition(index).getLeader();
            return leader.equals(context.name()) ? partitions.get(index).isReady() : view.findMember(leader) != null;
        });
    }

    public NodeReport createReport() {
        long nowNanos = context.getNanos();
        long stallNanos = partitions.stream()
                .map(Partition::getProgress)
                .filter(progress -> progress.state() == State.RECOVERING)
                .mapToLong(progress -> nowNanos - progress.advancedAtNanos())
                .reduce(0, Math::max);
        var report = NodeReport.newBuilder();
        // This state lasts for up to the retry horizon, also while no batch arrives that would be counted as refused.
        if (partitions.stream()
                .anyMatch(partition -> partition.getProgress().fingerprintCount() >= settings.getMaxFingerprints(1))) {
            report.addProblemsBuilder()
                    .setCause(Problem.Cause.EVENTS_REFUSED)
                    .setDetail(
                            "Batches of fewer than 100 events are refused above a rate of a twentieth of ingest.max_fingerprints per ingest.retry_horizon, until older ones expire");
        }
        if (partitions.stream().anyMatch(Partition::hasLostFingerprints)) {
            report.addProblemsBuilder()
                    .setCause(Problem.Cause.EVENTS_REFUSED)
                    .setDetail(RepairGuard.LOST_FINGERPRINTS_MESSAGE);
        }
        return report.setReady(isReady())
                .addAllWriters(partitions.stream()
                        .filter(partition -> partition.getProgress().state() != State.UNASSIGNED)
                        .map(Partition::describeWriter)
                        .toList())
                .setReceivedEvents(hasReceivedEvents.getAndSet(false))
                .setStorageStallMillis(TimeUnit.NANOSECONDS.toMillis(stallNanos))
                .build();
    }

    /** Lists the partitions that are assigned to this node, as {@code recovering} or {@code leading}. */
    public List<PartitionStatus> listPartitions() {
        var statuses = new ArrayList<PartitionStatus>();
        for (int index = 0; index < partitions.size(); index++) {
            Progress progress = partitions.get(index).getProgress();
            if (progress.state() != State.UNASSIGNED) {
                var status = PartitionStatus.newBuilder()
                        .setPartition(index)
                        .setState(progress.state().name().toLowerCase(Locale.ROOT))
                        .setOffset(progress.offset());
                progress.backlogBytes().ifPresent(status::setBacklogBytes);
                status.setBacklogAgeMs(TimeUnit.NANOSECONDS.toMillis(progress.backlogAgeNanos()));
                statuses.add(status.build());
            }
        }
        return statuses;
    }

    /** Returns whether the node is still loading the fingerprints of a partition that another node leads. */
    public boolean isLoadingStandbys() {
        return partitions.stream().anyMatch(Partition::isLoadingStandby);
    }

    /** Returns why batches are refused for lack of disk space, or the empty string. */
    public String getDiskSpaceError() {
        return diskAdmission.getError();
    }

    @Override
    public CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request) {
        return deadlines.startBeforeDeadline(request.getDeadlineUnixMs(), () -> saveEvents(request));
    }

    private CompletableFuture<TokenResponse> saveEvents(SendEventsRequest request) {
        Token previousToken;
        try {
            // The labels in effect arrive with the placement.
            cluster.requireView();
            TokenIssuer issuer = cluster.requireTokenIssuer();
            previousToken = issuer.parseToken(request.getPreviousToken(), "previous_token")
                    .orElse(Token.EMPTY);
            issuer.parseOwnToken(request.getSource().getObservedToken(), "source.observed_token");
        } catch (TuvaluException error) {
            return CompletableFuture.failedFuture(error);
        }
        hasReceivedEvents.set(true);
        Schema schema = context.schema();
        // The retry of a saved batch is a duplicate, also if one of its actions was removed, or is not yet known to
        // this node.
        TuvaluException actionError = BatchEncoder.checkActions(schema, request);
        AppendBatchRequest encoded = deadlines.addDeadline(BatchEncoder.encodeBatch(schema, request));
        int index = selectPartition(encoded);
        AppendBatchRequest routed = actionError != null
                ? encoded.toBuilder().setInvalid(true).build()
                : SourceRequests.addObservedOffset(
                        encoded, index, request.getSource().getObservedToken());
        return routeBatch(routed).thenCompose(appended -> {
            if (appended.getFenced()) {
                return actionError == null
                        ? CompletableFuture.completedFuture(FENCED_RESPONSE)
                        : CompletableFuture.failedFuture(actionError);
            }
            refuseGap(request.getSource(), appended);
            return tokenMerger
                    .mergeToken(index, appended.getOffset(), previousToken)
                    .thenApply(token -> createResponse(token, appended));
        });
    }

    @Override
    public CompletableFuture<SourceList> listSources() {
        return callPartitions(this::listPartitionSources).thenApply(SourceRequests::mergeLists);
    }

    @Override
    public CompletableFuture<SourceList> listSourcesAt(String atToken) {
        Token token = cluster.requireTokenIssuer().parseOwnToken(atToken, "at_token");
        return callPartitions(index -> callLeader(
                        index,
                        LeaderMethods.LIST_SOURCES,
                        ListPartitionSourcesRequest.newBuilder()
                                .setPartition(index)
                                .setAtOffset(token.getOffset(index))
                                .build()))
                .thenApply(SourceRequests::mergeLists);
    }

    @Override
    public CompletableFuture<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
        checkFingerprintCall(request.getPartition());
        checkIndex("first_segment", request.getFirstSegment(), FingerprintSet.SEGMENT_COUNT);
        return callLeader(request.getPartition(), LeaderMethods.READ_FINGERPRINTS, request);
    }

    @Override
    public CompletableFuture<RestoreFingerprintsResponse> restoreFingerprints(RestoreFingerprintsRequest request) {
        checkFingerprintCall(request.getPartition());
        Duration elapsed = Duration.ofMillis(Math.max(
                0, context.controlLoop().getUnixMillis() - request.getPage().getUnixMillis()));
        if (elapsed.compareTo(deadlines.getFingerprintRetention()) > 0) {
            return CompletableFuture.completedFuture(
                    RestoreFingerprintsResponse.newBuilder().setExpired(true).build());
        }
        return routeBatch(deadlines.addDeadline(
                        FingerprintRestores.encodeRequest(request, elapsed.toSeconds(), settings)))
                .thenApply(_ -> RestoreFingerprintsResponse.getDefaultInstance());
    }

    private void checkFingerprintCall(int partition) {
        checkClusterVersion("copying fingerprints", FingerprintPages.MIN_CLUSTER_VERSION);
        checkIndex("partition", partition, partitions.size());
    }

    /** Another node may have learned of the finalization first, so the caller retries. */
    private void checkClusterVersion(String subject, int minVersion) {
        int version = cluster.requireView().getClusterVersion();
        if (version < minVersion) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "The cluster has version %d; %s requires version %d".formatted(version, subject, minVersion));
        }
    }

    private static void checkIndex(String fieldName, int index, int count) {
        if (Integer.compareUnsigned(index, count) >= 0) {
            throw ErrorMessages.createInvalidArgument(
                    fieldName, "is %s; expected 0 to %d".formatted(Integer.toUnsignedString(index), count - 1));
        }
    }

    @Override
    public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
        return deadlines.startBeforeDeadline(request.getDeadlineUnixMs(), () -> saveSourceUpdate(request));
    }

    private CompletableFuture<TokenResponse> saveSourceUpdate(UpdateSourcesRequest request) {
        try {
            cluster.requireTokenIssuer().parseOwnToken(request.getObservedToken(), "observed_token");
        } catch (TuvaluException error) {
            return CompletableFuture.failedFuture(error);
        }
        return callPartitions(index -> LoopFutures.collectValues(
                        SourceRequests.encodeUpdate(request, index, partitions.size()).stream()
                                .map(record -> routeBatch(deadlines.addDeadline(record)))
                                .toList()))
                .thenApply(responses ->
                        responses.stream().flatMap(List::stream).anyMatch(AppendBatchResponse::getFenced)
                                ? FENCED_RESPONSE
                                : createResponse(Token.ofOffsets(responses.stream()
                                        .mapToLong(records -> records.stream()
                                                .mapToLong(AppendBatchResponse::getOffset)
                                                .max()
                                                .orElseThrow())
                                        .toArray())));
    }

    @Override
    public CompletableFuture<TokenResponse> createBarrier() {
        return callOnLoop(
                context.controlLoop(),
                barriers::requestBarrier,
                barrier -> createResponse(Token.ofOffsets(Longs.toArray(barrier.getOffsetsList()))));
    }

    @Override
    public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
        return deadlines.startBeforeDeadline(request.getDeadlineUnixMs(), () -> saveDeletion(request));
    }

    private CompletableFuture<TokenResponse> saveDeletion(DeleteRowsRequest request) {
        return sequencer
                .sendDeletion(request.getBatchId(), RowOperations.createDeletion(context.schema(), request))
                .thenApply(this::createResponse);
    }

    @Override
    public CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request) {
        return deadlines.startBeforeDeadline(request.getDeadlineUnixMs(), () -> saveOperation(request));
    }

    private CompletableFuture<TokenResponse> saveOperation(SendOperationRequest request) {
        try {
            cluster.requireView();
            if (request.getOperation().getUndoneRangesCount() > 0) {
                checkClusterVersion("operation.undone_ranges", UndoneRanges.MIN_CLUSTER_VERSION);
            }
            OperationValidator.validateOperation(context.schema(), context.config(), request.getOperation());
            if (DenseModels.hasLabelTotals(request.getOperation().getDenseModel())) {
                checkClusterVersion("operation.dense_model", LabelTotals.MIN_CLUSTER_VERSION);
            }
        } catch (TuvaluException error) {
            return CompletableFuture.failedFuture(error);
        }
        return sequencer
                .sendOperation(request.getBatchId(), request.getOperation())
                .thenApply(this::createResponse);
    }

    private CompletableFuture<AppendBatchResponse> routeBatch(AppendBatchRequest batch) {
        int index = selectPartition(batch);
        var attemptCount = new AtomicInteger();
        Function<String, CompletableFuture<AppendBatchResponse>> attempt = leader -> {
            attemptCount.incrementAndGet();
            return sendBatch(leader, index, batch);
        };
        BatchCoalescer coalescer = coalescers.get(index);
        Executor executor = mayWaitForTick(batch.getBatch()) ? coalescer::executeAtTick : coalescer::executeNow;
        return admitBatch(
                        batch,
                        executor,
                        _ -> batchRouters.get(index).callLeader(index, batch.getSerializedSize(), attempt))
                .thenApply(response -> {
                    if (response.getExpired()) {
                        throw deadlines.createExpiryError();
                    }
                    return response.getDuplicate() && attemptCount.get() > 1
                            ? response.toBuilder().setRetried(true).build()
                            : response;
                });
    }

    /** A lone batch has nothing to share its append with, a large one gains little, and a source awaits each acknowledgement. */
    private boolean mayWaitForTick(StoredBatch batch) {
        return !pendingBytes.isEmpty()
                && !batch.hasSource()
                && !batch.getLabels().isEmpty()
                && batch.getSerializedSize() <= MAX_COALESCED_BATCH_BYTES;
    }

    /** Batches spread evenly, so the partitions of other leaders are assumed to resemble this node's. */
    private long estimateClusterBacklog() {
        double meanBytes = partitions.stream()
                .flatMapToLong(partition -> partition.getProgress().backlogBytes().stream())
                .average()
                .orElse(0);
        return (long) (meanBytes * partitions.size());
    }

    @Override
    public Duration getMaxPause() {
        return deadlines.getTimeout();
    }

    private void applyPlacement() {
        for (int index = 0; index < partitions.size(); index++) {
            PartitionAssignment assignment = cluster.getView().getPartition(index);
            Partition partition = partitions.get(index);
            LeaderRouter router = batchRouters.get(index);
            partition.getLoop().execute(() -> {
                if (assignment.getLeader().equals(context.name())) {
                    partition.assignLeadership(assignment.getEpoch());
                } else {
                    partition.followLeader(assignment.getLeader());
                }
                router.handlePlacementChange();
            });
        }
        barrierRouter.handlePlacementChange();
    }

    private CompletableFuture<AppendBatchResponse> sendBatch(String leader, int index, AppendBatchRequest batch) {
        if (deadlines.isExpired(batch)) {
            return CompletableFuture.completedFuture(PartitionLeader.EXPIRED_RESPONSE);
        }
        return leader.equals(context.name())
                ? partitions.get(index).appendBatch(batch)
                : forwarders.get(index).forwardBatch(leader, batch);
    }

    private CompletableFuture<AppendBatchResponse> appendForwardedBatch(AppendBatchRequest batch) {
        // The sender has already waited for its tick.
        return admitBatch(
                        batch,
                        partitions.get(selectPartition(batch)).getLoop(),
                        partition -> partition.appendBatch(batch))
                .thenApply(response ->
                        response.toBuilder().setClockNanos(context.getNanos()).build());
    }

    /** Reserves the batch's memory before it enters a loop's queue, and runs {@code append} through {@code executor} on its partition's loop. */
    private CompletableFuture<AppendBatchResponse> admitBatch(
            AppendBatchRequest batch,
            Executor executor,
            Function<Partition, CompletableFuture<AppendBatchResponse>> append) {
        int index = selectPartition(batch);
        String diskSpaceError = diskAdmission.getError();
        if (!diskSpaceError.isEmpty()) {
            return CompletableFuture.failedFuture(metrics.recordDiskRefusal(diskSpaceError));
        }
        if (!pendingBytes.tryReserve(batch)) {
            return CompletableFuture.failedFuture(
                    metrics.recordRefusal(Refusal.PENDING, index, settings.maxPendingBytes()));
        }
        Partition partition = partitions.get(index);
        var result = new CompletableFuture<AppendBatchResponse>();
        executor.execute(() -> partition
                .getLoop()
                .onComplete(
                        append.apply(partition).whenComplete((_, _) -> pendingBytes.release(batch)),
                        result::complete,
                        result::completeExceptionally));
        return result;
    }

    private <T> CompletableFuture<List<T>> callPartitions(IntFunction<CompletableFuture<T>> call) {
        return LoopFutures.collectValues(
                IntStream.range(0, partitions.size()).mapToObj(call).toList());
    }

    private CompletableFuture<SourceList> listPartitionSources(int index) {
        var request =
                ListPartitionSourcesRequest.newBuilder().setPartition(index).build();
        return callLeader(index, LeaderMethods.LIST_SOURCES, request);
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
            int index, RpcMethod<Q, R> method, Q request) {
        Function<String, CompletableFuture<R>> call =
                leader -> cluster.call(leader, method, request, BatchForwarder.TIMEOUT);
        return callOnLoop(
                partitions.get(index).getLoop(),
                () -> batchRouters.get(index).callLeader(index, call),
                Function.identity());
    }

    private CompletableFuture<SourceList> listLocalSources(ListPartitionSourcesRequest request) {
        Partition partition = partitions.get(request.getPartition());
        return callOnLoop(
                partition.getLoop(),
                () -> request.hasAtOffset() ? partition.listSourcesAt(request.getAtOffset()) : partition.listSources(),
                Function.identity());
    }

    private CompletableFuture<FingerprintPage> readLocalFingerprints(ReadFingerprintsRequest request) {
        Partition partition = partitions.get(request.getPartition());
        return callOnLoop(partition.getLoop(), () -> partition.readFingerprints(request), Function.identity());
    }

    private CompletableFuture<ReadStateResponse> readLocalState(ReadStateRequest request) {
        Partition partition = partitions.get(request.getPartition());
        return callOnLoop(partition.getLoop(), () -> partition.readState(request), Function.identity());
    }

    private CompletableFuture<ReadStateResponse> readLocalCopy(ReadStateRequest request) {
        Partition partition = partitions.get(request.getPartition());
        return callOnLoop(partition.getLoop(), () -> partition.readCopy(request), Function.identity());
    }

    private CompletableFuture<ConfirmOffsetResponse> confirmOffset(ConfirmOffsetRequest request) {
        Partition partition = partitions.get(request.getPartition());
        return callOnLoop(
                partition.getLoop(),
                () -> partition.confirmOffset(request.getOffset()),
                offset ->
                        ConfirmOffsetResponse.newBuilder().setEndOffset(offset).build());
    }

    private CompletableFuture<Long> readLocalHead(int index, boolean isUrgent) {
        Partition partition = partitions.get(index);
        return callOnLoop(partition.getLoop(), () -> partition.readHead(isUrgent), Function.identity());
    }

    private CompletableFuture<GetHeadsResponse> readLocalHeads(GetHeadsRequest request) {
        List<PartitionStatus> assigned = listPartitions();
        List<CompletableFuture<Long>> heads = assigned.stream()
                .map(status -> readLocalHead(status.getPartition(), request.getUrgent()))
                .toList();
        return callOnLoop(context.controlLoop(), () -> LoopFutures.collectValues(heads), offsets -> {
            var response = GetHeadsResponse.newBuilder();
            for (int index = 0; index < offsets.size(); index++) {
                response.putOffsets(assigned.get(index).getPartition(), offsets.get(index));
            }
            return response.build();
        });
    }

    /** A connector could mistake a successful response for the acknowledgement of a batch that was not saved. */
    private static void refuseGap(SourceRange range, AppendBatchResponse response) {
        if (response.getSourceOffset() < range.getStartOffset()) {
            throw ErrorMessages.createInvalidArgument(
                    "source.start_offset",
                    "is %d, which leaves a gap; expected the source's offset %d"
                            .formatted(range.getStartOffset(), response.getSourceOffset()));
        }
    }

    private int selectPartition(AppendBatchRequest batch) {
        return new RoutingHash(batch.getRoutingHashHigh(), batch.getRoutingHashLow())
                .selectPartition(partitions.size());
    }

    private TokenResponse createResponse(Token token, AppendBatchResponse appended) {
        TokenResponse.Builder response = createResponse(token).toBuilder();
        if (appended.getSourceOffset() != 0) {
            response.setSourceOffset(appended.getSourceOffset());
        }
        if (appended.getDuplicate()) {
            response.setDuplicate(true);
        }
        return (appended.getRetried() ? response.setRetried(true) : response).build();
    }

    private TokenResponse createResponse(Token token) {
        return TokenResponse.newBuilder()
                .setToken(cluster.requireTokenIssuer().encodeToken(token))
                .build();
    }
}
