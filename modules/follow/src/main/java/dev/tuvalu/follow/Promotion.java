package dev.tuvalu.follow;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.AddFingerprintsRequest;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.runtime.LoopFutures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Moves the application's writes from the source to the target of a running {@link Follower}. Every step can be repeated.
 *
 * <ol>
 *   <li>The target catches up, and gets the source's fingerprints, while the source still accepts events.
 *   <li>The target refuses the application's writes, and then the source does. So a client that changes early cannot repeat a batch.
 *   <li>The target gets the later fingerprints, the rest of the logs, and the source offsets.
 *   <li>The target accepts writes.
 * </ol>
 */
public final class Promotion {
    /** Covers the wait of a call, and the rounding of two clocks to seconds. */
    private static final int AGE_MARGIN_SECONDS = 60;

    private static final Duration MAX_LAG = Duration.ofSeconds(3);

    private final Follower follower;
    private final ClusterCalls source;
    private final ClusterCalls target;
    private final FollowRuntime runtime;
    private final Consumer<String> output;

    public Promotion(Follower follower, Consumer<String> output) {
        this.follower = follower;
        this.source = follower.source();
        this.target = follower.target();
        this.runtime = follower.runtime();
        this.output = output;
    }

    /** Blocks until the target accepts writes, and returns a token of the target that covers everything that the source saved. */
    public String promoteTarget() {
        String targetId = follower.targetTopology().getClusterId();
        Optional<String> earlierRefusal = PartitionFollower.findSource(
                        runtime.callUntilSuccess(source::listSources), SourceNames.PROMOTED_MARKER)
                .map(marker -> marker.getState().toStringUtf8());
        earlierRefusal.ifPresent(
                message -> checkArgument(message.contains(targetId), "The source already refuses events: %s", message));
        OptionalLong copiedAtNanos = OptionalLong.empty();
        // Otherwise an earlier run has added the target's marker, and may have finished, so that the target must not
        // refuse writes again.
        if (earlierRefusal.isEmpty()) {
            copyEvents();
            copiedAtNanos = OptionalLong.of(runtime.getNanos());
            var _ = copyFingerprints(OptionalLong.empty());
            reduceLag();
            addMarker(
                    target,
                    SourceNames.PROMOTING_MARKER,
                    "This cluster accepts events once \"tuvalu follow --promote\" has finished. If that has failed, run it again, or cancel it with: tuvalu sources --remove '"
                            + SourceNames.PROMOTING_MARKER + "'");
        }
        addMarker(
                source,
                SourceNames.PROMOTED_MARKER,
                "This cluster no longer accepts events. Send them to %s, the ingest nodes of cluster_id=%s"
                        .formatted(listIngestUrls(follower.targetTopology()), targetId));
        output.accept("The source refuses events.");
        while (!copyFingerprints(copiedAtNanos)) {
            copyEvents();
        }
        copyEvents();
        copySourceOffsets();
        updateSources(target, UpdateSourcesRequest.newBuilder().addRemovedNames(SourceNames.PROMOTING_MARKER));
        return runtime.callUntilSuccess(target::createBarrier).getToken();
    }

    private static String listIngestUrls(Topology topology) {
        return topology.getNodesList().stream()
                .filter(node -> node.getRole().equals("ingest"))
                .map(Topology.Node::getUrl)
                .collect(Collectors.joining(", "));
    }

    /** No cluster accepts writes while the target copies the rest of the logs, so that rest must be short. So must the target's backlog. */
    private void reduceLag() {
        long startNanos;
        do {
            startNanos = runtime.getNanos();
            copyEvents();
            String barrier = runtime.callUntilSuccess(target::createBarrier).getToken();
            var _ = runtime.callUntilSuccess(() -> target.readOperationState(barrier));
        } while (runtime.getNanos() - startNanos > MAX_LAG.toNanos());
    }

    /** Waits until the target has saved everything that the source has acknowledged. */
    private void copyEvents() {
        Token barrier =
                Token.parse(runtime.callUntilSuccess(source::createBarrier).getToken(), "token");
        List<Long> offsets = IntStream.range(0, follower.sourceTopology().getPartitionLeadersCount())
                .mapToObj(barrier::getOffset)
                .toList();
        FollowProgress progress = follower.progress();
        runtime.waitUntilDone(CompletableFuture.anyOf(progress.getFailure(), progress.awaitOffsets(offsets)), progress);
    }

    /** Copies at least the fingerprints since {@code fromNanos}. Returns false if the source has yet to log a deletion that it has announced. */
    private boolean copyFingerprints(OptionalLong fromNanos) {
        boolean isComplete = true;
        for (int partition = 0; partition < follower.sourceTopology().getPartitionLeadersCount(); partition++) {
            var request = ReadFingerprintsRequest.newBuilder().setPartition(partition);
            do {
                FingerprintPage page = runtime.callUntilSuccess(() -> {
                    fromNanos.ifPresent(nanos -> request.setMaxAgeSeconds(
                            (int) NANOSECONDS.toSeconds(runtime.getNanos() - nanos) + AGE_MARGIN_SECONDS));
                    return source.readFingerprints(request.build());
                });
                addFingerprints(partition, page.getFingerprints());
                isComplete &= !page.getHasPendingDeletion();
                request.setFirstSegment(page.getNextSegment());
            } while (request.getFirstSegment() != 0);
        }
        return isComplete;
    }

    /**
     * A retry goes to the partition of its routing hash, of which only the remainder by the source's partition count is known. So every
     * partition that this remainder allows gets the fingerprints.
     */
    private void addFingerprints(int sourcePartition, ByteString encoded) {
        List<ByteString> fingerprints = new ArrayList<>();
        for (int start = 0; start < encoded.size(); start += Fingerprint.SIZE_BYTES) {
            fingerprints.add(encoded.substring(start, start + Fingerprint.SIZE_BYTES));
        }
        // In the order of one hash table's slots, they would form a long probe chain in another.
        Collections.shuffle(fingerprints, new Random(0));
        int partitionCount = follower.targetTopology().getPartitionLeadersCount();
        int divisor = IntMath.gcd(follower.sourceTopology().getPartitionLeadersCount(), partitionCount);
        var requests = new ArrayList<AddFingerprintsRequest>();
        for (List<ByteString> part : Lists.partition(fingerprints, Limits.MAX_ADDED_FINGERPRINTS)) {
            ByteString bytes = ByteString.copyFrom(ByteString.copyFrom(part).toByteArray());
            for (int partition = sourcePartition % divisor; partition < partitionCount; partition += divisor) {
                requests.add(AddFingerprintsRequest.newBuilder()
                        .setPartition(partition)
                        .setFingerprints(bytes)
                        .build());
            }
        }
        var _ = runtime.callUntilSuccess(() -> LoopFutures.collectValues(
                requests.stream().map(target::addFingerprints).toList()));
    }

    /** No offset falls, because the target's consumers may have advanced since an earlier run. */
    private void copySourceOffsets() {
        Map<Fingerprint, Source> targetSources = SourceNames.indexSources(
                runtime.callUntilSuccess(target::listSources).getSourcesList());
        var update = UpdateSourcesRequest.newBuilder();
        for (Source original : runtime.callUntilSuccess(source::listSources).getSourcesList()) {
            String name = original.getName();
            Source stored = targetSources.get(SourceNames.getFingerprint(name));
            if (SourceNames.isPromotionMarker(name) || name.startsWith(SourceNames.FOLLOWER_PREFIX)) {
                continue;
            }
            if (stored == null || stored.getOffset() < original.getOffset()) {
                update.addSources(original)
                        .addExpectedSourcesBuilder()
                        .setName(name)
                        .setOffset(stored == null ? 0 : stored.getOffset());
            } else if (stored.getOffset() > original.getOffset()) {
                output.accept("The target keeps its offset %d of %s, which is %d in the source."
                        .formatted(stored.getOffset(), ErrorMessages.quoteValue(name), original.getOffset()));
            }
            if (update.getSourcesCount() == Limits.MAX_UPDATED_SOURCES
                    || update.build().getSerializedSize() > Limits.MAX_SOURCE_STATE_BYTES / 2) {
                updateSources(target, update);
                update.clear();
            }
        }
        if (update.getSourcesCount() > 0) {
            updateSources(target, update);
        }
    }

    private void addMarker(ClusterCalls cluster, String name, String message) {
        updateSources(
                cluster,
                UpdateSourcesRequest.newBuilder()
                        .addSources(Source.newBuilder().setName(name).setState(ByteString.copyFromUtf8(message))));
    }

    private void updateSources(ClusterCalls cluster, UpdateSourcesRequest.Builder update) {
        UpdateSourcesRequest request =
                update.setBatchId(runtime.createBatchId()).build();
        var _ = runtime.callUntilSuccess(() -> cluster.updateSources(request));
    }
}
