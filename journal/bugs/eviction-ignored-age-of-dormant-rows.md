# Eviction took dormant rows whatever their age (T5, O4)

The tables tester and the operator tester, both models, imported or restored rows into a cluster with disks. Evictions then removed the newest rows, 67%
of the recent users in one restore, and kept idle ones.

**Cause.** Eviction assumed that every dormant row is idler than every row in memory, but an operation writes to disk whatever does not fit. It also took
the same fraction of each segment, although a restore fills the segments one after another.

**Fix.** `EvictionSelector` merges three lists by update time: a sample of the memory, the idlest rows of the segments that were scanned together, and
the operation's own new rows. A written row that is idler than the stored ones is not inserted, and counts as evicted. The scan strides over the
segments, and its candidates are discarded when a step writes an idler row to disk.

The simulation's `EvictionOrder` had exempted every shard that used its disk (K62). It checks them too, orders ties, and narrows its tolerance from 15%
towards 3% as a step's sample grows.

**Cost.** A full shard with disks samples 32 rows in memory per eviction, as one without disks does.

**Tests.** `TieredTableTest.evictsOldRowsInMemoryBeforeNewRowsOnDisk` and `operationsKeepTheMostRecentRowsInAnyOrderOfArrival`.
