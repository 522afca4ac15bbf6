package dev.tuvalu.controller.capacity;

/**
 * What one set of nodes holds of each shard.
 *
 * @param rowCount the rows at which an owner evicts; {@code Long.MAX_VALUE} is unlimited
 * @param memoryRowCount the rows at which it demotes; 0 if it uses no disk
 * @param reason the settings that determine {@code rowCount}
 */
record CapacityLimits(long rowCount, long memoryRowCount, String reason) {
    static final CapacityLimits UNLIMITED = new CapacityLimits(Long.MAX_VALUE, 0, "");

    boolean usesDisks() {
        return memoryRowCount > 0;
    }

    CapacityLimits appendReason(String text) {
        return new CapacityLimits(rowCount, memoryRowCount, reason + "; " + text);
    }
}
