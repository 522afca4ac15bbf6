package dev.tuvalu.log;

import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.Storage;

/** Tells the controller whether a log writer's process can use the storage. Thread-safe. */
public final class StorageHealth {
    /** Shorter times are reported as 0, because the controller plans again whenever a report changes. */
    private static final long MIN_REPORTED_MILLIS = 100;

    private final AppendMonitor monitor;
    private final StorageProbe probe;
    private final Storage monitoredStorage;

    public StorageHealth(Storage storage, EventLoop loop) {
        this.monitor = new AppendMonitor(storage.ledgers(), loop::getNanos);
        this.probe = new StorageProbe(storage.metadata(), monitor, loop);
        this.monitoredStorage = new Storage(storage.metadata(), monitor);
    }

    public void start() {
        probe.start();
    }

    /** Returns the stores that the process's logs must use. */
    public Storage getMonitoredStorage() {
        return monitoredStorage;
    }

    /** Returns whether the process has completed the storage operations of a takeover once. */
    public boolean isProbed() {
        return probe.hasSucceeded();
    }

    /** Adds the state of the probe and of the appends to a role's report, which covers the role's takeovers. */
    public NodeReport completeReport(NodeReport report) {
        boolean isProbed = isProbed();
        long stallMillis =
                Math.max(report.getStorageStallMillis(), monitor.getStall().toMillis());
        return report.toBuilder()
                .setReady(report.getReady() && isProbed)
                .setStorageProbePending(!isProbed)
                .setLoad(monitor.describeLoad())
                .setStorageStallMillis(suppressShortTime(stallMillis))
                .setAppendLatencyMillis(
                        suppressShortTime(monitor.getRecentLatency().toMillis()))
                .build();
    }

    /** Adds the state of the storage nodes to a role's status. */
    public StatusResponse.Builder completeStatus(StatusResponse.Builder response, String diskSpaceError) {
        StorageStatus status = monitor.getStatus();
        return status.equals(StorageStatus.getDefaultInstance())
                ? response
                : response.setStorage(status.toBuilder().setDiskSpaceError(diskSpaceError));
    }

    private static long suppressShortTime(long millis) {
        return millis < MIN_REPORTED_MILLIS ? 0 : millis;
    }
}
