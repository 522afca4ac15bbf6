package dev.tuvalu.table;

import java.util.Arrays;

/** The version of each segment of a table. While all are equal, a step costs no time per segment. Not thread-safe. */
public final class SegmentVersions {
    /** Valid only while {@link #isUniform} is false. */
    private final long[] versions;

    private long minVersion;
    private long maxVersion;

    SegmentVersions(int segmentCount, long version) {
        this.versions = new long[segmentCount];
        setAllVersions(version);
    }

    long getMinVersion() {
        return minVersion;
    }

    long getMaxVersion() {
        return maxVersion;
    }

    boolean isUniform() {
        return minVersion == maxVersion;
    }

    /** Returns the version of a segment, of a position's segment or of a key hash's. */
    public long getVersion(long positionOrHash) {
        return isUniform() ? minVersion : versions[(int) positionOrHash & (versions.length - 1)];
    }

    void setAllVersions(long version) {
        minVersion = version;
        maxVersion = version;
    }

    void setVersion(int segment, long version) {
        if (isUniform()) {
            Arrays.fill(versions, minVersion);
        }
        versions[segment] = version;
        updateRange();
    }

    /** Sets the segments that are at {@code version - 1} to {@code version}. */
    void advanceVersions(long version) {
        if (!isUniform()) {
            Arrays.setAll(versions, segment -> versions[segment] == version - 1 ? version : versions[segment]);
            updateRange();
        } else if (minVersion == version - 1) {
            setAllVersions(version);
        }
    }

    private void updateRange() {
        minVersion = Long.MAX_VALUE;
        maxVersion = Long.MIN_VALUE;
        for (long version : versions) {
            minVersion = Math.min(minVersion, version);
            maxVersion = Math.max(maxVersion, version);
        }
    }
}
