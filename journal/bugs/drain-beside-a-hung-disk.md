# Drains waited silently beside a hung disk

- **Found by** the core tester, a model, who froze the volumes of a trainer and a replica, and drained another node of each role. Neither drain finished, the verdict had no `drain_blocked`, and a healthy trainer stayed `loading`.
- **Cause:** The write timeout ran only during a backlog of steps, which a loading copy never has. A donor also read its files on the threads that its hung writes occupied.
- **Fix:** The timeout runs while any file is pending, and sets the error of the node's shards. Reads for peers and checkpoints have their own threads.
- **Cost:** Up to 16 more threads per node, with 1 MiB of direct memory each. A standby still loads only from the owner, and so waits while that node's reads hang.
- **Tests:** `DiskPlacementTest.drainIsReportedAsBlockedWhileItsSuccessorLoadsOnAHungDisk` and `TieredTableTest.exportOfASegmentDoesNotWaitForTheThreadsThatWrite`.
