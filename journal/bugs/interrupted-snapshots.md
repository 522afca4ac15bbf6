# An interrupted snapshot made a coordinator discard intact data

Found by a model that read ZooKeeper's source, and shown with its file classes.

**Cause.** `StoredHistory` took any unreadable newest snapshot for damage. ZooKeeper's atomic write leaves one in two ordinary cases: its temporary file's name
parses as a snapshot's, and it renames that file after a failed write too. I had assumed that "atomic" covered both. The second case could also replace an intact
snapshot of the same zxid.

Reading the start's code showed a third case. A follower stores the received snapshot before its new epoch, and ZooKeeper refuses to start after a kill between the two.

| Option | Result |
|---|---|
| Delete `snapshot.*.tmp` at the start | An earlier release may have loaded a complete one, and continued its log from there. |
| Accept any older snapshot whose replay works | ZooKeeper would first load part of the corrupt file into the same tree. |
| Write under a name that is no snapshot's, and rename only after success | **Chosen.** Neither case leaves a file. |
| Skip a truncated snapshot of an earlier release, if an older one and the logs reach its zxid with verified digests | **Chosen.** ZooKeeper skips such a file without reading it. An inverted bit still counts as damage. |
| Raise the epoch to that of the last zxid at the start | **Chosen.** A transaction of an epoch follows all that its leader started with. |

**Tests.** `DurableSnapshotLogTest.failedWriteKeepsTheSnapshotThatItWouldReplace`, `StoredHistoryTest`, and
`CoordinatorDiskGuardIT.interruptedSnapshotsKeepTheData`, which gives two real coordinators the files of each case.
