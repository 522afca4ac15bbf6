package dev.tuvalu.frontend;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.core.runtime.PauseDetector;
import dev.tuvalu.core.service.IngestService;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Identifies the connections of an ingest node that were open, or waiting to be accepted, during a long pause of an I/O thread.
 * Their buffers can hold writes that the caller has long since repeated on another node. Thread-safe.
 */
final class StaleConnections {
    private final List<PauseDetector> detectors = new CopyOnWriteArrayList<>();

    /** No connection is stale unless this is called. */
    void detectPauses(EventLoopGroup ioThreads, IngestService ingest) {
        for (EventExecutor loop : ioThreads) {
            var detector = new PauseDetector(System::nanoTime, System::currentTimeMillis, ingest::getMaxPause);
            detectors.add(detector);
            var _ = loop.scheduleWithFixedDelay(
                    detector::recordTick, 0, PauseDetector.TICK_INTERVAL.toNanos(), NANOSECONDS);
        }
    }

    boolean isStale(long acceptedNanos) {
        for (PauseDetector detector : detectors) {
            if (detector.hasPausedSince(acceptedNanos)) {
                return true;
            }
        }
        return false;
    }
}
