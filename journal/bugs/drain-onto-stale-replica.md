# A replica's drain finished although every other copy was stale

- **Found by** a tester, a model, on real processes. The disk of one of two replicas was full, so it read from the other. `tuvalu drain` of the other exited with 0, and scoring then failed with `STALE`.
- **Cause:** A replica reported a lagging copy as loaded, and `ReplicaPlanner` counted every loaded copy as a successor.
- **Fix:** A replica reports the copies that exceed `serving.max_lag`, and whether writes to its disk fail. A leaving copy stays while its `LiveNode.CopyState` is better than that of every successor. Moves for balance follow the same rule.
- **Cost:** Such a drain waits until another copy is usable, which is 10 s after the last failed write at the earliest. `NodeReport.disk_failing` is new in protocol 4.
- **Tests:** `DiskPlacementTest.drainWaitsWhileTheDiskOfTheOnlySuccessorIsFull`, `ReplicaPlacementTest.drainingReplicaKeepsOnlyTheLastCurrentCopy`.

## A copy that had stopped within `serving.max_lag`

- **Cause:** It counted as a successor for up to 30 s.
- **Fix:** A replica also reports the copies that lag by over 2 s. Those, and the copies of a blocked or stopping replica, replace no other.
- **Cost:** A drain waits while its successors are that far behind. A copy that stops less than 2 s before the drain finishes still counts, like one that stops just after it.
- **Test:** `MembershipChangeTest.drainWaitsForASuccessorWhoseCopyHasStoppedWithinMaxLag`.
