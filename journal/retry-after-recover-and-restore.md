# A retry after `recover` and a restore trains twice (open)

**Found by** the tester of the operator's tools, a model. After the loss of every storage disk, trainer and ingest node, a repair and the restore of a snapshot, all 20 retried batches were trained again.

**Cause.** The repair makes a partition refuse batches only if a surviving shard may have trained those whose fingerprints are lost. The restore brings their effect back, without their fingerprints.

**Open.** No fix was attempted, for lack of time. The repair could record when it dropped fingerprints, and the restore of an older snapshot could then start the refusal.

**Test.** `FingerprintRepairTest.refusesRetriesOfLostBatchesThatOnlyASnapshotMayHave` is expected to fail. It covers the repair's decision, and runs no restore.
