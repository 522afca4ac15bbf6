package dev.tuvalu.cli.status;

/** The registered storage nodes, as one ingest node or trainer reports them. */
record StorageCounts(int writable, int readOnly) {
    int getTotal() {
        return writable + readOnly;
    }
}
