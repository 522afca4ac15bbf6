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
import dev.tuvalu.core.data.ShardDeletionRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a copy of the cluster's record of deletions, and replaces it once the cluster has fenced a batch. Thread-safe. */
final class DeletionTracker implements AutoCloseable {
    /** {@code deletions} has every deletion that the barrier {@code token} covers. */
    record Copy(DeletionSet deletions, String token) {}

    private final TuvaluClient client;
    private final ClientSettings settings;
    private final Map<String, NodeClient> trainersByUrl = new ConcurrentHashMap<>();
    private final Map<Integer, String> urlsByShard = new HashMap<>();
    private volatile Copy copy;

    DeletionTracker(TuvaluClient client, ClientSettings settings) {
        this.client = client;
        this.settings = settings;
        copy = readCopy();
    }

    Copy getCopy() {
        return copy;
    }

    /** Blocks while the trainers are unavailable. The batches that were fenced with one token share one read. */
    synchronized void replaceCopy(String fencedToken) {
        if (copy.token().equals(fencedToken)) {
            copy = readCopy();
        }
    }

    @Override
    public void close() {
        trainersByUrl.values().forEach(NodeClient::close);
    }

    private Copy readCopy() {
        String token = ClusterCalls.retryCall(client::createBarrier).getToken();
        var records = new ArrayList<DeletionRecord>();
        for (int shard = 0; shard < client.getTopology().getShardCount(); shard++) {
            var request = ListDeletionsRequest.newBuilder()
                    .setShard(shard)
                    .setMinToken(token)
                    .build();
            records.add(ClusterCalls.retryCall(() -> callAnyTrainer(request)));
        }
        return new Copy(ShardDeletionRecords.mergeRecords(records, System.currentTimeMillis()), token);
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
