# One node with a small disk stopped all scoring

A model tester added a node whose disk was a quarter of its memory to a cluster with 87% dormant rows. The owners grew to 14.1 MB at a limit of 8.4, the replicas discarded their shards, and 146 of 200 requests failed.

That disk made the disks' capacity lower than the memory's, so the controller chose the memory's limits. Those have no memory capacity, and each promoted row then stayed in memory.

A model with dormant rows now always has a memory capacity, and [an undersized node does not count](../membership-and-capacity.md).
`MembershipCapacityTest.nodeWithASmallDiskLeavesTheOthersWithinTheirMemory` and `DiskCapacityTest.dormantRowsKeepAMemoryCapacityOnDisksThatHoldLessThanTheMemory` test the two parts.
