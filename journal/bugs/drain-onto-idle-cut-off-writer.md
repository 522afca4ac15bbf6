# A drain moved partitions to a node that was cut off while idle

**Found by** a tester of the recent fixes, a model. With two ingest nodes and one partition, the idle node was cut off from the storage nodes. The verdict stayed healthy,
the drain of the leader succeeded, and no batch was acknowledged after its stop. Nothing was lost.

**Cause.** `StorageProbe` repeated only while appends failed, and an idle node has none.

**Fix.** Every storage client already reads from each storage node four times a second. An idle process runs its probe while those reads leave fewer than two unsuspected nodes. A failed probe then counts as a failed append does.

**Failed attempt.** The same change first failed its test, and was reverted. The simulated store failed a disconnected client's ledger creation with a general timeout, where the real one throws `EnsembleUnreachableException`. Now both do.

**Cost.** One scratch ledger per 2 s and idle node during such a suspicion. A fault in the last seconds before a drain is still unknown to it, as one directly after it is.

**Test.** `MembershipChangeTest.drainWaitsWhileTheOnlySuccessorWasCutOffWhenIdle`.
