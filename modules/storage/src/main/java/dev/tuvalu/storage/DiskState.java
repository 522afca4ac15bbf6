package dev.tuvalu.storage;

/** What a storage node's {@link DiskRecord} proves about its data, given the counter in ZooKeeper. */
enum DiskState {
    /** The disk holds everything that its bookie acknowledged. */
    CURRENT,
    /** The bookie ran on after this state of the disk. */
    OUTDATED,
    /** A copy of a running or crashed bookie's files, which may lack the writes since the last increment. */
    UNPROVEN_COPY,
    /** ZooKeeper lacks increments that it had acknowledged, and so perhaps ledgers that this disk holds. */
    AHEAD_OF_COORDINATORS;

    static DiskState classifyDisk(DiskRecord record, long recordedCounter) {
        if (record.counter() < recordedCounter) {
            return OUTDATED;
        }
        if (record.counter() > recordedCounter + 1) {
            return AHEAD_OF_COORDINATORS;
        }
        return record.copied() && !record.stopped() ? UNPROVEN_COPY : CURRENT;
    }
}
