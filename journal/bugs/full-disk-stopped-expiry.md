# An owner's full disk stopped the expiry of dormant rows

- **Found by** the core tester, a model, on real processes. Another program filled the disk of one of two trainers under light traffic. That trainer kept its shard, and 49 of 313 sampled rows were present on every node after three TTLs.
- **Cause:** Only a file's summary made a segment due for an expiry scan, and a pending generation has none. The controller replaced an active owner only when it waited for its disk, which takes a backlog of a 32nd of the heap.
- **Fix:** While a table's disk has an error, its pending segments are scanned once per expiry cycle, without a rewrite. A trainer reports `disk_stalled` after 10 s without a completed file, and its sparse shards then move to current standbys with working disks.
- **Rejected:** A handover at the first failed write, because a burst at `table.max_disk` causes those on a working disk. Inheriting the predecessor's update times, because each scan would make the segment due again.
- **Cost:** An owner that keeps a shard on a full disk reads its pending segments once or twice per 50th of the shortest TTL, within the existing bound per step. One heartbeat field in protocol 5.
- **Tests:** `TieredTableTest.expiresDormantRowsWhileTheDiskIsFull` and `DiskPlacementTest.ownerWithAFullDiskLosesItsShardsUnderLightTraffic`.
- **A changed test:** `rowsSurviveAFailureAlthoughMostNodesHaveNoDisk` counted a replica's rows at the instant of the owner's commit, and failed once the simulated timing shifted. It now allows 20 ms for the delivery.
