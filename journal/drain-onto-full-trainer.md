# A trainer's drain handed its shards to a standby with a full disk

- **Found by** a tester, a model, on real processes. The disk of one of two trainers was full. `tuvalu drain` of the other exited with 0, the shards stayed `loading`, and training stopped.
- **Cause:** `ShardPlanner.finishMove` required only that the standbys had loaded the shard.
- **Fix:** A leaving trainer stays while its `LiveNode.CopyState` is better than that of every successor, and the successor in the best state becomes the owner. Meanwhile the leaving trainer replaces a slow owner. `OwnerBalancer` promotes no trainer whose disk fails.
- **Cost:** Such a drain waits until the disk works or another trainer has loaded the shard. A standby that only lags does not delay it, because a takeover replays the log. SIGTERM still hands over to any loaded standby, because the process exits in any case.
- **Tests:** `DiskPlacementTest.drainWaitsWhileTheDiskOfTheOnlySuccessorIsFull`, `WriterPlacementTest.drainPromotesTheStandbyWhoseDiskWorks`, `WriterPlacementTest.drainFinishesAlthoughTheStandbysLag`.
