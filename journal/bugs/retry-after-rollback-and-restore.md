# A retry after a rollback and a restore trained twice

- **Found by** a tester of the fixes, a model. The coordinators were restored and the only trainer restarted. After `recover` and the restore of a later snapshot, 20 retried batches were trained again.
- **Cause:** [The repair](retry-after-recover-and-restore.md) took a readable end of a delta log for the shard's latest step, although the rollback had removed later ledgers.
- **Fix:** If no trainer has a current copy of any shard after a rollback, each partition without a current copy in an ingest node gets `#fingerprints-lost`. `/rollback-unrepaired` keeps the rollback known to the rerun of an interrupted repair.
  The first attempt failed its acceptance test, because of [another bug](replayed-removal-of-the-marker.md).
- **Cost:** Those partitions refuse batches until the operator removes the marker or the horizon passes, even if no snapshot exists.
- **Second case:** A forced quorum whose data no storage node refuses can lack the ledgers of its last second, and did not count as a rollback. Now each one does.
  The unlisted ledgers would be exact evidence, but the storage nodes may have deleted them before the repair.
- **Tests:** `FingerprintRepairTest.refusesRetriesAfterARollbackThatNoTrainerSurvived`, `MetadataRecoveryIT.storageNodesAcceptABackupOfTheCoordinators` and the test after it.
