# A restore above the row capacity unloaded every replica

- **Found by** the operator tester, a model, on real processes. `restore --allow-eviction` of four times the capacity made both replicas discard three of four shards, and a restart did not help.
- **Cause:** A snapshot fills one segment after another, and only the shard had a limit. The first segments took four times their part, and a table keeps the pages of each segment's highest count.
- **Fix:** The command first finds the idle time at which each shard is full, from a sample of up to 2M rows, and sends only the more recent rows.
- **Cost:** Such a restore reads the snapshot once more. With a larger snapshot the cutoff is an estimate, so a shard can end slightly below its capacity; the printed counts are exact.
- **Test:** `RestoreTest.snapshotOfSeveralTimesTheCapacityKeepsItsRecentRowsWithinTheMemory`.
