# A restore of the coordinators made trainers discard the last copies of their shards

**Found by** the core tester, a model, on real processes. Four trainers joined after a backup of the coordinators. Seconds after that backup was restored, two shards had no copy, and after `recover` 44 of 70 batches lacked rows.

**Cause.** The controller [republishes the backup's placement](placement-after-metadata-rollback.md), and a trainer removed each copy that it did not assign. The new owners could restore nothing, because the storage nodes had exited.

**Fix.** A trainer that sees a rollback in the placement's version keeps every complete copy, as a follower, until that copy advances or is discarded for a reload. `recover` asks every trainer, so it finds them.
A rule in the planner was rejected: an owner without a checkpoint reports an empty copy as loaded, and a trainer can report after the first plan.

**Cost.** Until the repair, a trainer holds those copies beside its assigned ones. If it lacks the memory for a shard that it must own, they yield to it like any standby.

**Test.** `UnassignedCopyTest.copiesOutlastARollbackOfThePlacementUntilTheOwnersWrite`.
