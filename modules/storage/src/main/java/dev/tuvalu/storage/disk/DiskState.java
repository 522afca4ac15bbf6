package dev.tuvalu.storage.disk;

/** What is known about the writes that a server has acknowledged, from best to worst. */
public enum DiskState {
    /** The disk holds every acknowledged write. */
    CURRENT,
    /**
     * Nothing shows that one is missing, but the last ones might be: the files were copied from a server that had not
     * shut down, or their log has a hole.
     */
    UNPROVEN,
    /** The server ran on after this state of the disk, or files are missing. */
    OUTDATED;

    /** Classifies a disk by its record and by the {@link DiskCounter} that the coordinators have for it. */
    public static DiskState classifyDisk(DiskRecord record, long recordedCounter) {
        if (record.counter() < recordedCounter) {
            return OUTDATED;
        }
        return record.copied() && !record.stopped() ? UNPROVEN : CURRENT;
    }
}
