package dev.tuvalu.kafka;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.ListDeletionsRequest;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.data.DeletionSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Keeps a copy of the cluster's record of deletions, which its own thread reads from the trainers. */
final class DeletionTracker implements AutoCloseable {
    private static final long REFRESH_INTERVAL_SECONDS = 2;

    private final TuvaluClient client;
    private final ClientSettings settings;
    private final Map<String, NodeClient> trainersByUrl = new ConcurrentHashMap<>();
    private final Map<Integer, String> urlsByShard = new HashMap<>();
    private final long[] latestTimestamps;
    private final Future<?> refreshes;
    private final AtomicReference<DeletionSet> deletions = new AtomicReference<>(DeletionSet.EMPTY);

    /** Blocks until the copy has every acknowledged deletion. */
    DeletionTracker(TuvaluClient client, ClientSettings settings) {
        this.client = client;
        this.settings = settings;
        latestTimestamps = new long[client.getTopology().getShardCount()];
        reloadDeletions();
        refreshes = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("deletions").factory())
                .scheduleWithFixedDelay(
                        () -> refreshDeletions(""),
                        REFRESH_INTERVAL_SECONDS,
                        REFRESH_INTERVAL_SECONDS,
                        TimeUnit.SECONDS);
    }

    /** Reads the whole record. Blocks until the copy has every acknowledged deletion. */
    synchronized void reloadDeletions() {
        Arrays.fill(latestTimestamps, 0);
        refreshDeletions(ClusterCalls.retryCall(client::createBarrier).getToken());
    }

    /** Thread-safe. Throws a permanent failure of a refresh. */
    DeletionSet getDeletions() {
        if (refreshes.state() == Future.State.FAILED) {
            throw new CompletionException(refreshes.exceptionNow());
        }
        return Objects.requireNonNull(deletions.get());
    }

    @Override
    public void close() {
        refreshes.cancel(false);
        trainersByUrl.values().forEach(NodeClient::close);
    }

    private synchronized void refreshDeletions(String minToken) {
        var records = new ArrayList<DeletionRecord>();
        for (int shard = 0; shard < latestTimestamps.length; shard++) {
            var request = ListDeletionsRequest.newBuilder()
                    .setShard(shard)
                    .setMinToken(minToken)
                    .setDeletionsAfter(latestTimestamps[shard])
                    .build();
            records.add(ClusterCalls.retryCall(() -> callAnyTrainer(request)));
            latestTimestamps[shard] = records.getLast().getLatestTimestamp();
        }
        DeletionSet added = DeletionSet.fromRecords(records);
        if (added.getSize() > 0
                || added.getTruncatedTimestamp()
                        > Objects.requireNonNull(deletions.get()).getTruncatedTimestamp()) {
            deletions.updateAndGet(added::mergeWith);
        }
    }

    /** Tries each trainer in turn, starting with the one that last had the shard. */
    private CompletableFuture<DeletionRecord> callAnyTrainer(ListDeletionsRequest request) {
        List<String> urls = client.getTopology().getNodesList().stream()
                .filter(node ->
                        node.getRole().equals("trainer") && !node.getUrl().isEmpty())
                .map(Topology.Node::getUrl)
                .sorted(Comparator.comparing(url -> !url.equals(urlsByShard.get(request.getShard()))))
                .toList();
        CompletableFuture<DeletionRecord> call =
                CompletableFuture.failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "No trainer is running"));
        for (String url : urls) {
            call = trainersByUrl
                    .computeIfAbsent(url, _ -> NodeClient.connect(url, settings))
                    .listDeletions(request);
            if (call.handle((_, error) -> error == null).join()) {
                urlsByShard.put(request.getShard(), url);
                break;
            }
        }
        return call;
    }
}
