# A restarted coordinator took its own disk for another cluster's

In `scripts/test-upgrade`, on 32 cores with a load average of 300, a restarted coordinator joined the quorum, and exited 2 s later with `belongs to another cluster than the disks of most coordinators`.
Its data was intact. The decision fell within about 30 ms before it had stored its leader's snapshot.

A coordinator identifies its cluster by the creation time of the oldest top-level znode. It listed those znodes, and then looked each one up in the database.
If the snapshot replaced the tree in between, it could find `/ledgers` and not the older `/tuvalu`. The previous release has the same code.
The logs do not prove this cause, but it fits the time and the order of the znodes.

My first guess was that a half-loaded tree lists only some znodes. A test refuted it: ZooKeeper adds the root last.

All lookups now use one tree. `GuardedQuorumPeerTest.identifiesTheClusterWhenASnapshotReplacesTheTreeMeanwhile` tests it.

That run also returned 157 scores with `stale: true`, at an age of just over the checker's 5 s, while a restarted trainer took its shards back. I found no cause but the load.
With the fix, and a load average of 60 to 300, one whole run passed without a stale score.
