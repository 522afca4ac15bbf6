package dev.tuvalu.storage.disk;

/**
 * The ledgers of which a storage node may have lost entries: those that existed when it last started from an unproven
 * or an outdated disk. Ledger IDs only grow, so each set is an exclusive upper bound.
 */
public record DiskHistory(long unprovenBelow, long outdatedBelow) {
    public static final DiskHistory CURRENT = new DiskHistory(0, 0);

    /** Records a start in {@code state}, at which every existing ledger had an ID below {@code nextLedgerId}. */
    public DiskHistory recordStart(DiskState state, long nextLedgerId) {
        return new DiskHistory(
                Math.max(unprovenBelow, state == DiskState.UNPROVEN ? nextLedgerId : 0),
                Math.max(outdatedBelow, state == DiskState.OUTDATED ? nextLedgerId : 0));
    }

    /** Returns the worst state in which the disk has been since the ledger was created. */
    DiskState getState(long ledgerId) {
        if (ledgerId < outdatedBelow) {
            return DiskState.OUTDATED;
        }
        return ledgerId < unprovenBelow ? DiskState.UNPROVEN : DiskState.CURRENT;
    }
}
