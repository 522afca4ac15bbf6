# The verdict was healthy while a coordinator's disk was hung

**Found by** the core tester, a model, who froze a follower's volume. The verdict permitted the restart of another coordinator, which lost the quorum until the volume was thawed.

**Cause.** A coordinator reported itself as ready from its first quorum on, and its heartbeats need no disk.

**Fix.** Each coordinator polls the recorded disk counters. It is not ready once its own has stayed unchanged in ten polls in which a storage node's has advanced.

**Cost.** One ZooKeeper read per second, coordinator and storage node. A restart within the first 10 s is still unprotected.

**Test.** `DiskStallsTest`.
