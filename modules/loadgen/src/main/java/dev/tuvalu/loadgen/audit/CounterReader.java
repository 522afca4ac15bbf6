package dev.tuvalu.loadgen.audit;

import static dev.tuvalu.loadgen.connection.Calls.checkAvailable;
import static dev.tuvalu.loadgen.connection.Calls.retryUntilSuccess;
import static dev.tuvalu.loadgen.connection.Calls.waitForResult;

import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.loadgen.audit.ShardCopies.Copy;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.workload.Population;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the counters of an {@link AuditSample} from the trainers. No client may send events meanwhile. */
public final class CounterReader {
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    private final ClusterConnection connection;
    private final AuditSample sample;

    public CounterReader(ClusterConnection connection, AuditSample sample) {
        this.connection = connection;
        this.sample = sample;
    }

    /** Returns the counters once they reflect every event that was acknowledged before this call. */
    public long[] readCounters(Duration timeout) {
        long[] minimumVersions = new Visibility(connection).waitForTrainedEvents(timeout);
        return retryUntilSuccess(timeout, () -> {
            long[] counters = new long[sample.getCounterCount()];
            ShardCopies copies = ShardCopies.fetchCopies(connection);
            int denseShard = minimumVersions.length - 1;
            for (int shard = 0; shard < denseShard; shard++) {
                Copy owner = findOwner(copies, shard, minimumVersions[shard]);
                for (int feature = 0; feature < Population.FEATURES.size(); feature++) {
                    counters[AuditSample.FIRST_FEATURE_COUNTER + feature] +=
                            owner.status().getEventCounts(feature);
                }
            }
            Copy denseOwner = findOwner(copies, denseShard, minimumVersions[denseShard]);
            counters[AuditSample.DENSE_COUNTER] = denseOwner.status().getEventCounts(0);
            String token = waitForResult(connection.createBarrier());
            for (int feature = 0; feature < Population.FEATURES.size(); feature++) {
                readRowCounters(denseOwner.node(), feature, token, counters);
            }
            return counters;
        });
    }

    private static Copy findOwner(ShardCopies copies, int shard, long minimumVersion) {
        List<Copy> owners = copies.byShard().get(shard).stream()
                .filter(copy -> copy.status().getState().equals("owner"))
                .filter(copy -> copy.status().getVersion() >= minimumVersion)
                .toList();
        checkAvailable(!owners.isEmpty(), "Shard %d has no owner at version %d or later", shard, minimumVersion);
        return owners.getFirst();
    }

    private void readRowCounters(Topology.Node trainer, int feature, String token, long[] counters) {
        List<AuditSample.Row> rows = sample.getRows();
        int[] rowIndexes = IntStream.range(0, rows.size())
                .filter(row -> rows.get(row).feature() == feature)
                .toArray();
        RowsRequest.Builder request = RowsRequest.newBuilder()
                .setFeature(Population.FEATURES.get(feature))
                .setMinToken(token)
                .setMaxWaitMs((int) MAX_WAIT.toMillis());
        IntStream.of(rowIndexes).forEach(row -> request.addIds(rows.get(row).id()));
        RowsResponse response = waitForResult(connection.getRows(trainer, request.build()));
        checkAvailable(response.getTokenReflected(), "The barrier is not visible on %s", trainer.getName());
        for (int index = 0; index < rowIndexes.length; index++) {
            counters[AuditSample.FIRST_ROW_COUNTER + rowIndexes[index]] = response.getEventCounts(index);
        }
    }
}
