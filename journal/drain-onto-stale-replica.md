# A replica's drain finished although every other copy was stale

- **Found by** a tester, a model, on real processes. The disk of one of two replicas was full, so it read from the other. `tuvalu drain` of the other exited with 0, and scoring then failed with `STALE`.
- **Cause:** A replica reported a lagging copy as loaded, and `ReplicaPlanner` counted every loaded copy as a successor.
- **Fix:** A replica reports the copies that exceed `serving.max_lag`, and whether writes to its disk fail. A leaving copy stays while its `LiveNode.CopyState` is better than that of every successor. Moves for balance follow the same rule.
- **Cost:** Such a drain waits until another copy is usable, which is 10 s after the last failed write at the earliest. `NodeReport.disk_failing` is new in protocol 4. A copy that has stopped for another reason than its disk counts as usable until its lag exceeds `serving.max_lag`.
- **Tests:** `DiskPlacementTest.drainWaitsWhileTheDiskOfTheOnlySuccessorIsFull`, `ReplicaPlacementTest.drainingReplicaKeepsOnlyTheLastCurrentCopy`.
