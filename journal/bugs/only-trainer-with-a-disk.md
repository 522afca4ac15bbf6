# The loss of the only trainer with a disk stops training (Y6)

The tables tester, a model, ran one of two trainers with `table.max_disk = 0`, sent 480,000 rows and killed the other. Nothing was trained for 45 s, and
scoring returned `STALE`. No data was lost.

**Cause.** Since the [fix of K6](node-without-disk-caused-evictions.md), rows move to disk although a trainer has none. That trainer cannot hold such shards.

**Open.** The model exceeds the survivor's memory, and only trainers and checkpoints have the optimizer state. So no placement both keeps every row and survives that loss.
With disks on two trainers' machines, both hold.

**Failed attempt.** I kept the capacity at that of the memory while a failover needs a trainer with `table.max_disk = 0`. The cluster then evicted, which
`NoEarlyExpiry` reported in the test below. That trades an outage for lost rows, so I undid it. Refusing to start such a trainer would not keep the cluster available either,
and would prevent turning the disks on or off one node at a time.

**Test.** `DiskPlacementTest.trainingContinuesAfterTheLossOfTheOnlyTrainerWithADisk`, which is expected to fail.
