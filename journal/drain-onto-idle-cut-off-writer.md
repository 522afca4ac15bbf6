# A drain moves partitions to a node that was cut off while idle (open)

**Found by** a tester of the recent fixes, a model. With two ingest nodes and one partition, the idle node was cut off from the storage nodes. The verdict stayed healthy,
the drain of the leader succeeded, and no batch was acknowledged after its stop. Nothing was lost.

**Cause.** `StorageProbe` repeats only while appends fail, and an idle node has none.

**Failed attempt.** An idle process ran its probe while its client suspected nearly all storage nodes. The test still failed, probably because the probe reads the metadata first, and that failure does not count as a stall.

**Open.** A periodic probe would create a ledger per idle node and interval, and would still miss a recent fault. The drain would have to wait until the successor has recovered the partition.

**Test.** `MembershipChangeTest.drainWaitsWhileTheOnlySuccessorWasCutOffWhenIdle` is expected to fail.
