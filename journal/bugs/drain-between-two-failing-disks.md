# One failed write on a draining trainer ended its wait

- **Found by** a tester, a model, on real processes. The successor's disk was full. A burst made one write of the draining trainer fail, and it discarded its copies.
- **Cause:** A leaving copy stayed only while its state was strictly better than those of its successors.
- **Fix:** A copy that is not unusable stays until a successor's copy has no fault.
- **Regression:** Replicas that had outgrown their disks then kept the surplus copies that filled those disks, each waiting for another. `DiskPlacementTest.servingGroupsYieldTheDiskToOneCompleteCopy` showed it. A staying node whose disk fails keeps the former rule.
- **Cost:** A drain also waits while the disks of both nodes fail.
- **Test:** `WriterPlacementTest.drainWaitsWhileTheDisksOfBothTrainersFail`.
