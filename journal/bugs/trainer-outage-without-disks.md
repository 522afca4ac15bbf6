# An outage of several trainers without disks evicted rows

- **Found by** the core tester, a model, as the remainder of [the same fault with disks](returning-trainers-evicted-rows.md). In a simulation with three of four trainers down, new IDs evicted 7,356 rows of a model at 80% of its capacity.
- **Cause:** Only eviction kept an owner within its memory, so the row capacity fell to what the remaining trainers hold.
- **Fix:** The capacity depends on the registered nodes alone. The owners' memory sets `shard_growth_limit` in the placement, at which an owner takes no pushes. The verdict names the pause and its remedies. `tuvalu remove` lowers the capacity, which ends it.
- **Failed attempt:** The first version neither evicted nor paused, because `RestoreFence` did not delegate `isAtGrowthLimit` to the builder that it wraps.
- **Cost:** Availability. A paused shard also delays events of known IDs and deletions, and its replicas become stale. The limit is checked after each commit, so a shard can exceed it by two steps. Trainers that were drained cause the same pause, for up to an hour. One field of placement format 4.
- **Tests:** `MemoryLimitTest.outageOfSeveralTrainersPausesTrainingInsteadOfEvicting` and `DiskCapacityTest.outageOfSeveralTrainersWithoutDisksKeepsTheRowCapacity`. `RowCapacityTest.growthLimitFollowsTheOwnersMemoryAfterTheLossOfSeveralTrainers` replaces a test that expected the lower capacity.
