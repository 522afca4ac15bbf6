package dev.tuvalu.storage;

/** What is known about the writes that a server has acknowledged, from best to worst. */
enum DiskState {
    /** The disk holds all of them. */
    CURRENT,
    /**
     * Nothing shows that one is missing, but the last ones might be: the files were copied from a server that had not
     * shut down, or their log has a hole.
     */
    UNPROVEN,
    /** The server ran on after this state of the disk, or files are missing. */
    OUTDATED;

    /** Judges a disk by its record and by the {@link DiskCounter} that the coordinators have for it. */
    static DiskState classifyDisk(DiskRecord record, long recordedCounter) {
        if (record.counter() < recordedCounter) {
            return OUTDATED;
        }
        return record.copied() && !record.stopped() ? UNPROVEN : CURRENT;
    }
}
