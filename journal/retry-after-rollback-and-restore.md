# A retry after a rollback and a restore trains twice (open)

- **Found by** a tester of the fixes, a model. The coordinators were restored and the only trainer restarted. After `recover` and the restore of a later snapshot, 20 retried batches were trained again.
- **Cause:** [The repair](retry-after-recover-and-restore.md) takes a readable end of a delta log for the shard's latest step, although the rollback has forgotten later ledgers.
- **Open:** No fix was tried. After a rollback without a trainer's copy, the partitions must refuse batches even if nothing shows that entries are lost.
- **Test:** `FingerprintRepairTest.refusesRetriesAfterARollbackThatNoTrainerSurvived` is expected to fail.
