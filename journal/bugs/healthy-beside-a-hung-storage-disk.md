# The verdict was healthy while a storage node's disk was hung

**Found by** the core tester, a model, who froze a storage node's volume under a light load. The verdict stayed healthy for a minute, and the restart of another node stopped writes for 6 s.

**Cause.** The controller's probes and the node's audit need no write to the disk.

**Fix.** The coordinators' [poll of the disk counters](healthy-beside-a-hung-coordinator-disk.md) reports `ledgers_under_replicated` with the name of a writable node whose counter has stopped.

**Cost.** None beyond that poll. The choice of a new ledger's nodes is unchanged, and depends on its writer's own latencies.

**Test.** `DiskStallsTest.namesOnlyTheStalledStorageNodesThatAreWritable`.
