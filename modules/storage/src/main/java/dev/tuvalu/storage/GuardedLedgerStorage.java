package dev.tuvalu.storage;

import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;

/** A bookie's ledgers. Public only because BookKeeper instantiates it by reflection. */
public final class GuardedLedgerStorage extends DbLedgerStorage {
    private volatile Runnable beforeShutdown = () -> {};

    /** A bookie that stops after a failed write closes RocksDB under its own readers, which crashes the JVM. */
    void setShutdownListener(Runnable beforeShutdown) {
        this.beforeShutdown = beforeShutdown;
    }

    @Override
    public void shutdown() throws InterruptedException {
        beforeShutdown.run();
        super.shutdown();
    }
}
