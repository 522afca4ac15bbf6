package dev.tuvalu.replay;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.util.List;

/** Collects the batches that a replay sends. */
final class ReplayedBatches {
    private ReplayedBatches() {}

    static List<SendEventsRequest> listBatches(SortedEvents events) throws IOException {
        var cluster = new FakeCluster();
        FileReplayer.replayEvents(
                events, new FileReplayer.Options("", Double.POSITIVE_INFINITY, false, false), cluster);
        return cluster.batches;
    }
}
