package dev.tuvalu.replay;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.Assertions;

/** Collects the batches that a replay sends. */
final class ReplayedBatches {
    private ReplayedBatches() {}

    static List<SendEventsRequest> listBatches(SortedEvents events, Path temporaryDirectory) throws IOException {
        var batches = new ArrayList<SendEventsRequest>();
        var settings = new ReplayProgress.Settings(
                Files.createTempDirectory(temporaryDirectory, ".progress"),
                "",
                false,
                Duration.ZERO,
                InstantSource.system(),
                Assertions::fail);
        new FileReplayer(events, batch -> {
                    batches.add(batch);
                    return CompletableFuture.completedFuture(FileReplayer.Delivery.SAVED);
                })
                .replayEvents("", false, Double.POSITIVE_INFINITY, settings, _ -> {});
        return batches;
    }
}
