# A restore above the row capacity unloaded every replica

- **Found by** the operator tester, a model, on real processes. `restore --allow-eviction` of four times the capacity made both replicas discard three of four shards, and a restart did not help.
- **Cause:** A snapshot fills one segment after another, and only the shard had a limit. The first segments took four times their part, and a table keeps the pages of each segment's highest count.
- **Fix:** Such a restore sets `RowOperation.exceeds_capacity`. In a table without disks, the owner then keeps each segment within the count for which the capacity leaves memory, by evicting that segment's idlest rows.
- **Replaced attempt:** The command estimated from a sample the idle time at which each shard is full, and sent only the more recent rows. That read the snapshot once more, could leave a shard below its capacity, and did not cover [imports](import-skewed-segments.md).
- **Cost:** A field of event log format 6. A step scans each segment in which it evicts.
- **Tests:** `RowOperationTest.onlyARestoreThatExceedsTheCapacityLimitsASegmentToItsMostRecentRows`; `RestoreTest` checks that the command sets the field.
