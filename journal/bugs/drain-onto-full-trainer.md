# A trainer's drain handed its shards to a standby with a full disk

- **Found by** a tester, a model, on real processes. The disk of one of two trainers was full. `tuvalu drain` of the other exited with 0, the shards stayed `loading`, and training stopped.
- **Cause:** `ShardPlanner.finishMove` required only that the standbys had loaded the shard.
- **Fix:** A leaving trainer stays while its `LiveNode.CopyState` is better than that of every successor, and the successor in the best state becomes the owner. Meanwhile the leaving trainer replaces a slow owner. `OwnerBalancer` promotes no trainer whose disk fails.
- **Cost:** Such a drain waits until the disk works or another trainer has loaded the shard. A standby that only lags does not delay it, because a takeover replays the log.
- **Tests:** `DiskPlacementTest.drainWaitsWhileTheDiskOfTheOnlySuccessorIsFull`, `WriterPlacementTest.drainPromotesTheStandbyWhoseDiskWorks`, `WriterPlacementTest.drainFinishesAlthoughTheStandbysLag`.

## SIGTERM

- **Cause:** A stopping trainer gave its shards to any loaded standby at once.
- **Fix:** Beside a standby in a worse state, it leaves as in a drain, so a third trainer can load the shard from it. Beside a lagging one, it stays the owner until that has caught up.
- **Cost:** Such a stop takes up to 10 s. The process then exits in any case, and without a third trainer a full disk still stops training until it returns.
- **Tests:** `DiskPlacementTest.stoppingOwnerKeepsItsShardsUntilATrainerWithAWorkingDiskHasLoadedThem`, `MembershipChangeTest.stoppingOwnerWaitsForItsLaggingStandby`.
