# A leader that was paused during a repair reported a lost batch as a duplicate

**Found by** the core tester, a model, from the code, and shown in the simulation.

**Cause.** A leader answered a retry from its fingerprints without proving its leadership. That is right for any deposed leader, unless `recover` has since removed the batch.

**Fix.** If its latest committed append began over 1 s ago, a leader confirms a duplicate with another append.

**Cost.** While the storage is slow or down, a duplicate waits or fails like a new batch.

**Test.** `FingerprintEditorTest.leaderThatWasPausedDuringARepairReportsNoDuplicate`.
