# The only holder of a shard kept it on a full disk

- **Found by** a tester, a model, as a lead. With `serving.copies = 1`, the simulation confirmed that the shard stays stale although another replica has capacity for it.
- **Cause:** `AssignmentPlanner` knew the size of a replica's disk, but not that writes to it fail.
- **Fix:** A degraded member gives its shards to the rest of its serving group, and is the last choice for an unassigned one.
- **Cost:** One failed write starts such a move. While the disk stays full, the planner tries to return shards 10 s after each last failure, and the current holder keeps its copy meanwhile.
- **Test:** `DiskPlacementTest.onlyHolderGivesUpItsShardsWhileItsDiskIsFull`.
