# Copies were assigned by memory alone (T3)

The tables tester, a model, filled a cluster to its row capacity with four serving groups, and another one after the loss of a trainer. Every disk reached
`table.max_disk`, and scoring or training stopped.

**Cause.** The row capacity assumes that standbys and further serving groups are given up, but the planners did that only for memory.

**Open.** Nodes must report the size of their files, and the planners must compare it with `table.max_disk`.

**Tests.** `DiskPlacementTest.servingGroupsYieldTheDiskToOneCompleteCopy` and `replicaWithoutADiskGivesUpItsShardsOnceRowsAreDormant`, which are expected to fail.
