# A lowered `table.max_disk` was accepted, and the model did not load (Q3)

**Found by** the operator tester, a model, who followed the advice of the refusal: lower `table.max_rows` until no file is left, then set the limit to 0.
No shard recovered afterwards.

**Cause.** The check saw only the current files. The latest checkpoint still had the dormant rows, and a restore writes them before the steps that remove them.

**Fix.** A trainer records the peak size of its files, and a lowered limit must cover that. It reads the checkpoints' metadata, and forgets a size once every sparse shard has committed a
checkpoint that began later. The result is a local file, because `up` checks the limit while no storage node runs.

**Replaced attempt.** The first fix forgot a size after one and a half to three checkpoint intervals, also if every checkpoint failed. It sampled ten times per interval, and so missed short-lived files; a sample is now taken every second.

**Cost.** Turning a disk off takes up to three checkpoints longer, or about 15 minutes by default. A trainer with a disk reads each shard's checkpoint metadata ten times per interval.

**Tests.** `LocalDiskTest.refusesALimitBelowDeletedRowsUntilCheckpointsHaveReplacedThem` checks the refusal while one shard's checkpoints fail.
`DiskPlacementTest.modelThatHasShrunkIntoMemoryLoadsWithoutDisksAfterTwoCheckpoints` checks that the model loads afterwards. It replaces a test that expected a load without any checkpoint, with a limit that a real node refuses.
