package dev.tuvalu.controller.detector;

/** A reason to move a node's work. */
enum FailureReason {
    UNRESPONSIVE,
    STORAGE_STALL,
    SLOW_DISK,
    LATE_RESPONSES,
    PACKET_LOSS,
    SLOW_APPENDS,
    SLOW_WORK;

    /** Returns whether the node makes no progress. Load alone can cause the other symptoms. */
    boolean isBlocking() {
        return this == UNRESPONSIVE || this == STORAGE_STALL;
    }
}
