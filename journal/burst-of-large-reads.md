# An idle holder refuses a burst of large reads (K63, open)

- **Found by** the simulation, in seed 305, whose final check reads all IDs through every node at once.
- **Cause.** `DormantDisk` counts a read as at most a quarter of its queue, so it admits four large ones, and has no waiting list for more.
- **Not fixed.** A lower weight would also admit more scoring reads to an overloaded disk, and turn prompt refusals into timeouts. A separate queue for rows calls was not tried.
- **Cost.** The caller gets `OVERLOADED`, and must retry. No answer is wrong.
- **Test.** `DiskOverloadTest.idleHoldersServeABurstOfLargeReads` is expected to fail.
