# A coordinator led with a gap in its metadata (S1)

Found by the storage tester, a model. One bit of one coordinator's newest snapshot was inverted, and the cluster restarted. That coordinator
became the leader, and over 600 of about 1,360 acknowledged batches were lost.

**Cause.** ZooKeeper skips a snapshot that it cannot read, loads an older one, and replays the logs. A coordinator that has once received a
snapshot has a gap in its logs, which ZooKeeper notices only within one epoch. The last zxid is still current, so the server can win an election.
A deleted snapshot, or a shortened older log file, has the same effect.

**Fix.** `StoredHistory` replays the files before the server starts. The newest snapshot must load, the zxids after it must be consecutive, and at
the first transaction of each epoch the data must match the leader's digest. A damaged directory is renamed to `damaged-TIME`, and the coordinator starts
empty. The only coordinator of a cluster exits instead. A disk that has a `disk-record` never creates a cluster.

Exiting was rejected: the other two wait for every coordinator's report, so one bad disk would have needed an operator. The digest is not compared at
every transaction, because a leader computes it ahead of its own data, and only a new leader starts from the data itself.

**Cost.** The metadata is read twice at each start. The operator deletes `damaged-TIME`.

**Tests.** `StoredHistoryTest`, and `CoordinatorDiskGuardIT.coordinatorWithACorruptSnapshotStartsEmpty`.
