package dev.tuvalu.cli;

import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.ListDeletionsRequest;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.replay.ReplayCluster.ObservedDeletions;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads a cluster's record of deletions from its trainers. */
final class DeletionReader {
    private final GrpcConnection connection;
    private final TrainerSelector copies;

    DeletionReader(GrpcConnection connection) {
        this.connection = connection;
        this.copies = new TrainerSelector(connection, Set.of("owner", "standby"));
    }

    /** Waits until each shard has reached one new barrier. Each call is retried until {@link BatchSender#TIMEOUT}. */
    ObservedDeletions readDeletions() {
        String token = retryCall(connection::createBarrier);
        var records = new ArrayList<DeletionRecord>();
        for (int shard = 0; shard < connection.getTopology().getShardCount(); shard++) {
            var request = ListDeletionsRequest.newBuilder()
                    .setShard(shard)
                    .setMinToken(token)
                    .build();
            records.add(
                    retryCall(() -> copies.callTrainer(request.getShard(), trainer -> trainer.listDeletions(request))));
        }
        return new ObservedDeletions(DeletionSet.fromRecords(records), token);
    }

    private static <T> T retryCall(Supplier<CompletableFuture<T>> call) {
        return Calls.retryUntilSuccess(BatchSender.TIMEOUT, () -> Calls.waitForResult(call.get()));
    }
}
