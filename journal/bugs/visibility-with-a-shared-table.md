# `replay` reported events as visible that a replica lacked

- **Found by** a tester, a model. The first feature had `table = clip`, and one shard's owner was paused. `replay` exited with 0 while the replica lacked all 59 users of that shard.
- **Cause:** `Visibility` reads one ID per shard. It selected them by the hash of feature 0, but a key's hash uses the feature's table, so some shards were never read. `import`, `restore` and `bench` share that class.
- **Fix:** It selects the IDs by the table's hash.
- **Cost:** None.
- **Test:** `OperationSenderTest.checksEveryShardIfTheFirstFeatureUsesAnotherTable`. Before the fix, its request missed 6 of 16 shards.
