package dev.tuvalu.cli;

import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.ListDeletionsRequest;
import dev.tuvalu.core.data.ShardDeletionRecords;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.replay.ReplayCluster.ObservedDeletions;
import java.util.ArrayList;
import java.util.Set;

/** Reads a cluster's record of deletions from its trainers. */
final class DeletionReader {
    private final GrpcConnection connection;
    private final ReplayRetries retries;
    private final TrainerSelector copies;

    DeletionReader(GrpcConnection connection, ReplayRetries retries) {
        this.retries = retries;
        this.connection = connection;
        this.copies = new TrainerSelector(connection, Set.of("owner", "standby"));
    }

    /** Waits until each shard has reached one new barrier. */
    ObservedDeletions readDeletions() {
        String token = retries.retryCall(connection::createBarrier);
        var records = new ArrayList<DeletionRecord>();
        for (int shard = 0; shard < connection.getTopology().getShardCount(); shard++) {
            var request = ListDeletionsRequest.newBuilder()
                    .setShard(shard)
                    .setMinToken(token)
                    .build();
            records.add(retries.retryCall(
                    () -> copies.callTrainer(request.getShard(), trainer -> trainer.listDeletions(request))));
        }
        return new ObservedDeletions(ShardDeletionRecords.mergeRecords(records, System.currentTimeMillis()), token);
    }
}
