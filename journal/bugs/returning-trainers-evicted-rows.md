# Trainers that returned one after another evicted rows (A3)

The core tester, a model, killed all three trainers of a model at 66% of its capacity, and started one of them 25 s before the others. Rows were evicted.

**Cause.** That trainer owned every shard, and the capacity fell to what it alone holds, in memory and on disk.

**Fix.** With disks, the owners' memory lowers only the row count at which rows are demoted. The row capacity depends on the registered nodes alone.

**Cost.** Such an owner can fill its disk, which stops training until the others return, and its summaries can exceed their part of the memory.

**Test.** `DiskCapacityTest.trainerThatOwnsEveryShardAfterAnOutageDemotesRowsButEvictsNone`.

Without disks, such an owner [pauses its training](trainer-outage-without-disks.md).
