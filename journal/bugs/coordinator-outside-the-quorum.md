# A coordinator outside the quorum left the verdict healthy

- **Found by** a tester of the fixes, a model. With the link between a follower and the leader cut, the verdict had no cause. The restart of the third coordinator then left no controller for 37 s.
- **Cause:** A coordinator was ready while its disk counter advanced, and it writes that counter through any server.
- **Fix:** It is not ready after five polls in which a counter has advanced while its own server was outside the quorum. No counter advances during an election or without a quorum, so those do not count.
- **Cost:** None known. A restart within the first 5 s is still unprotected.
- **Test:** `DiskStallsTest.reportsTheOwnDiskFromTheFifthPollOutsideTheQuorumUntilItRejoins`.
- **Open:** The fixer's rerun degraded the verdict after 7 s. A tester, a model, then dropped all four ports between a follower and the leader, and saw no `node_not_ready` in two runs of 17 s and 25 s. The poll's own reads may block there. That cause is unconfirmed, so no test shows it.
