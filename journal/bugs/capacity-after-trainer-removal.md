# Removing a trainer cut the capacity of the disks

The tables tester, a model, found it by reading; a planner test confirmed it. After the removal of one of four trainers with full memory, the row capacity was
below that of a cluster that always had three, so a model that fitted was evicted.

**Cause.** The [rows' excess over their part of the memory](summaries-exceeded-memory.md) was one fraction for the whole cluster. It also cut the replicas' disks, whose
memory had not changed, and it assumed that every standby is kept.

**Fix.** The summaries have a capacity of their own, for each role. On trainers it counts only the shards that they own after the loss of a machine.

**Cost.** Such a cluster gives up standbys as its summaries grow, and reports that. Where the owners alone need the memory, as with two remaining trainers, the capacity still falls.

**Test.** `DiskCapacityTest.removalOfATrainerKeepsTheCapacityOfTheRemainingDisks`.

The tester also suspected that a step which trains the idlest dormant rows lacks candidates for eviction. It does not, because the loader counts each key outside the
memory as an eviction. `TieredTableTest.stepThatTrainsTheIdlestDormantRowsEvictsNoRecentRow` passed without a change.

The first version counted the allocated memory by rows alone. Rows are allocated in whole runs, so a small table seemed full, and
`ExportTest` lost rows to eviction. The planner now takes the lower of the estimates by rows and by bytes.
