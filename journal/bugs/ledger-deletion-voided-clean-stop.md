# A ledger's deletion during a clean stop voided that stop

**Found by** the reviewer, a model. Every node logged a clean stop, but the cluster did not start without one storage node.

**Cause.** The record listed the ledgers while BookKeeper's collector still ran. The next start took a deleted ledger for a shortened one, and discarded the whole record.

**Fix.** The record is read from the index files after BookKeeper has closed them. A shortened ledger is logged, and leaves the other ledgers' proofs valid.

**Cost.** The stop opens both indexes once more, read-only.

**Tests.** `GuardedLedgerStorageTest.cleanStopMatchesTheFilesAlthoughTheCollectorDeletesALedgerMeanwhile`, `UncertainLedgersTest`.
