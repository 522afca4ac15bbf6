# One node without a disk made the cluster evict (K6)

The tables tester, a model, added a replica whose data directory had no direct I/O. The row capacity fell to that of the memory, and 70% of the users were evicted.

**Cause.** The controller counted the disks only if every node had one, or a live node reported dormant rows. Just after a restart no node reports any.

**Fix.** The disks stay in use while half of the trainers and half of the replicas have one, and while any shard is not loaded. A cluster that has kept its rows in
memory starts to use them on the same condition, but only if that moves no row at once. Otherwise a full cluster would lose half of its nodes in the middle of a rolling
restart that gives them disks.

**Cost.** Once rows are dormant, the node without a disk cannot hold their shards, and reports that. If most nodes of a role have no disk and no row is dormant, the
memory still sets the capacity.

**Tests.** `DiskCapacityTest`, and `DormantRowsTest.nodeWithoutADiskDoesNotLowerTheRowCapacity`, which replaces a test that expected the lower capacity.

**Open.** While most nodes of a role have no disk and no row is dormant, the cluster evicts at the capacity of its memory. Demoting would take the shards
from those nodes. `DiskCapacityTest.newClusterUsesItsDisksAlthoughMostReplicasHaveNone` shows it, and is expected to fail.
