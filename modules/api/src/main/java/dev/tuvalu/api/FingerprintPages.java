package dev.tuvalu.api;

/** The constants of the calls that copy fingerprints to and from a snapshot. */
public final class FingerprintPages {
    public static final int MIN_CLUSTER_VERSION = 2;

    /** The size of one element of {@code FingerprintPage.records}. */
    public static final int RECORD_BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** The limit of {@code page.records} in {@code RestoreFingerprints}. */
    public static final int MAX_RESTORED_BYTES = 8192 * RECORD_BYTES;

    private FingerprintPages() {}
}
