# The loss of the only trainer with a disk stops training (Y6)

The tables tester, a model, ran one of two trainers with `table.max_disk = 0`, sent 480,000 rows and killed the other. Nothing was trained for 45 s, and
scoring returned `STALE`. No data was lost.

**Cause.** Since the [fix of K6](node-without-disk-caused-evictions.md), rows move to disk while half of the trainers have one. The other trainer cannot hold such shards.

**Open.** Requiring a second disk would bring back K6's evictions in this cluster, which lose data, so the fix stays. A fix needs a trainer that can own a
shard with more rows than it can store, or a refusal of the mixed configuration.

**Test.** `DiskPlacementTest.trainingContinuesAfterTheLossOfTheOnlyTrainerWithADisk`, which is expected to fail.
