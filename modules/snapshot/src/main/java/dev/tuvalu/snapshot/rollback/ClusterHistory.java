package dev.tuvalu.snapshot.rollback;

import dev.tuvalu.api.v1.AppendEventsRequest;
import dev.tuvalu.api.v1.CheckpointPart;
import dev.tuvalu.api.v1.CheckpointRequest;
import dev.tuvalu.api.v1.EventEntries;
import dev.tuvalu.api.v1.ReadEventsRequest;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.snapshot.ClusterModel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A cluster's model with what it retains for {@code log.retention}. Thread-safe. A read of anything older throws {@code DATA_LOSS}. */
public interface ClusterHistory extends ClusterModel {
    CheckpointPart readCheckpoint(CheckpointRequest request);

    EventEntries readEvents(ReadEventsRequest request);

    TokenResponse appendEvents(AppendEventsRequest request);

    /** Sends {@code requests} after each {@code interval} and ignores the results, until the returned action runs. */
    default Runnable repeatRestoreRows(List<RestoreRowsRequest> requests, Duration interval) {
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        var _ = executor.scheduleWithFixedDelay(
                () -> requests.forEach(request -> {
                    var _ = startRestoreRows(request);
                }),
                interval.toMillis(),
                interval.toMillis(),
                TimeUnit.MILLISECONDS);
        return executor::shutdownNow;
    }
}
