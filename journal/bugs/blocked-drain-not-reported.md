# The verdict did not name a drain that waited for a repair

- **Found by** the developer of that wait, a model.
- **Cause:** The verdict derived `drain_blocked` from the members, which show neither failing disks nor lagging copies.
- **Fix:** The controller lists the blocked drains in its record. A drain whose successor is only loading is not among them, and a scorer is no successor.
- **Cost:** A field of placement format 4.
- **Tests:** `BlockedDrainsTest`, `DiskPlacementTest.drainWaitsWhileTheDiskOfTheOnlySuccessorIsFull`, `MembershipChangeTest.drainWaitsWhileTheOnlySuccessorIsCutOff`.
