# One node without a disk made the cluster evict (K6)

The tables tester, a model, added a replica whose data directory had no direct I/O. The row capacity fell to that of the memory, and 70% of the users were evicted.

**Cause.** The controller counted the disks only if every node had one, or a live node reported dormant rows. Just after a restart no node reports any.

**Fix.** The disks stay in use while half of the trainers and half of the replicas have one, and while any shard is not loaded. A cluster that has kept its rows in
memory starts to use them on the same condition, but only if that moves no row at once. Otherwise a full cluster would lose half of its nodes in the middle of a rolling
restart that gives them disks.

**Cost.** Once rows are dormant, the node without a disk cannot hold their shards, and reports that. If most nodes of a role have no disk and no row is dormant, the
memory still sets the capacity.

**Tests.** `DiskCapacityTest`, and `DormantRowsTest.nodeWithoutADiskDoesNotLowerTheRowCapacity`, which replaces a test that expected the lower capacity.

**Second fix.** With disks on fewer than half of a role's nodes, the cluster still evicted. One disk per role suffices, and the capacity with disks counts only the nodes that
have one. Once rows are dormant, the others hand over their sparse shards, and a replica among them reads from its peers, also without `serving.copies`.
The cost is that the nodes with disks do all of that work, and that [a single one has no substitute](only-trainer-with-a-disk.md).
The tests are `DiskCapacityTest.newClusterUsesItsDisksAlthoughMostReplicasHaveNone` and `DiskPlacementTest.rowsSurviveAFailureAlthoughMostNodesHaveNoDisk`.
