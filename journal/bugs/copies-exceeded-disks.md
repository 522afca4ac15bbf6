# Copies were assigned by memory alone (T3)

The tables tester, a model, filled a cluster to its row capacity with four serving groups, and another one after the loss of a trainer. Every disk reached
`table.max_disk`, and scoring or training stopped.

**Cause.** The row capacity assumes that standbys and further serving groups are given up, but the planners did that only for memory.

**Fix.** Nodes report the file size of their largest shard. A trainer gets a standby up to 92% of its disk and keeps it up to 95%. A replica's memory
counts only as far as its disk holds the same shards. A node without a disk thus loses its sparse shards once rows are dormant, unless it is a replica and
`serving.copies` is 0.

**Cost.** The file size is not stored with the placement. After a restart of every trainer and replica, the planner can add serving groups until
the first shard has loaded.

**Tests.** `DiskCapacityTest.standbysYieldTheDiskToOwnersAfterTheLossOfATrainer`, `DiskPlacementTest.servingGroupsYieldTheDiskToOneCompleteCopy` and
`replicaWithoutADiskGivesUpItsShardsOnceRowsAreDormant`.
