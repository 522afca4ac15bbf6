# A coordinator acknowledged metadata behind a failed write

**Found by** the storage and disk testers, which are models. They filled each coordinator's disk for 6 s, or failed its writes for 3 s, and later restarted the cluster.
Between 38% and 65% of the acknowledged batches were lost. In other runs a coordinator did not return after its disk had room again.

**Cause.** ZooKeeper rejoins its quorum after a failed append or fsync, and appends behind the torn record or unwritten page. The next start cuts the log there.
A failed snapshot halted the process if the space had returned meanwhile, and so did a write that failed early in a start.

**Fix.** The process [restarts at the error](../failed-writes.md), and every start reads its files from the disk instead of the page cache. A coordinator of 0.2.0
with such damage therefore cuts its log when it is upgraded, and catches up with the others.

**Cost.** A restart instead of an election, and 64 MiB must be free before it completes.

**Tests.** `CoordinatorFailedWriteIT`, `PageCacheTest`.
