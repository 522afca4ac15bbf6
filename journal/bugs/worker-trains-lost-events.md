# After `recover`, a running worker trained events that the repair had declared untrained

**Found by** the core tester, a model, on real processes. After a restore of the coordinators under load, 12 of 247 resent batches were trained twice.

**Cause.** The repair judges by the shards' committed watermarks, drops the fingerprints of the lost entries beyond them, and rewinds their sources. A worker still had the gradients of those entries, and pushed them to the next owners.

**Fix.** Locking a log for a repair stores a new `repair_timestamp` in its metadata. Owners report theirs, and a worker that sees it change starts again before it pushes anything.
The gap in a repaired shard's version was rejected as the signal, because a repair of events alone replaces no shard.

**Cost.** The metadata of logs and checkpoints has version 2. Gradients of lost events are discarded although they could have been applied.

**Tests.** `WorkerTest.discardsUncommittedRangesAfterARepair`, `ShardOwnerTest.reportsARepairThatHasNotChangedItsShard`.
