# File summaries exceeded the memory of a cluster that got disks when it was full (Q4)

An operator tester, a model, upgraded a nearly full cluster and trained on. Far below the new row capacity, all replicas discarded a shard together, and scoring failed.

**Cause.** The capacity reserved a third of the memory for summaries. But rows had taken most of that third before, and a table never frees the pages that demotion empties.

**Fix.** Trainers report the memory of their largest shard's rows. The controller subtracts its excess from the summaries' part, which lowers the usable disk space.

**Cost.** Such a cluster has a lower row capacity than a new one, and evicts there. So does one that a much smaller node joins. Freeing the pages would avoid that, but needs
a step that moves rows to lower positions.

**Test.** `DiskCapacityTest.summariesFitBesideTheMemoryThatRowsTookBeforeTheDisks`.
