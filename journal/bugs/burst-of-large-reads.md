# An idle holder refused a burst of large reads (K63)

- **Found by** the simulation, in seed 305, whose final check reads all IDs through every node at once.
- **Cause.** `DormantDisk` counts a read as at most a quarter of its queue, so it admits four large ones, and has no waiting list for more.
- **Fix.** The node that has received a rows call of 128 or more IDs repeats it for up to 2 s while it is refused. At most 64 calls wait. The sweep's final check no longer repeats a refused read.
- **Rejected.** A lower weight would also admit more scoring reads to an overloaded disk, and turn prompt refusals into timeouts.
- **Cost.** Under a lasting overload, such a call gets `OVERLOADED` 2 s later. Scoring is refused as promptly as before.
- **Test.** `DiskOverloadTest.idleHoldersServeABurstOfLargeReads`.
