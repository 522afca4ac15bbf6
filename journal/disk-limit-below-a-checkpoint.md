# A lowered `table.max_disk` was accepted, and the model did not load (Q3)

**Found by** the operator tester, a model, who followed the advice of the refusal: lower `table.max_rows` until no file is left, then set the limit to 0.
No shard recovered afterwards.

**Cause.** The check saw only the current files. The latest checkpoint still had the dormant rows, and a restore writes them before the steps that remove them.

**Fix.** A trainer records the peak size of its files over the last one and a half to three checkpoint intervals in which it ran, and a lowered limit must cover that.
The checkpoints themselves would be better evidence, but `up` checks the limit while no storage node runs.

**Cost.** Turning a disk off takes up to 15 minutes longer by default. A trainer lists its directory ten times per interval.

**Not covered.** Checkpoints that fail for that whole time. The shards then do not load until the limit is raised again.

**Test.** `LocalDiskTest.refusesALimitBelowDeletedRowsUntilCheckpointsHaveReplacedThem`.
