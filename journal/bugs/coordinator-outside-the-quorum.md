# A coordinator outside the quorum left the verdict healthy

- **Found by** a tester of the fixes, a model. With the link between a follower and the leader cut, the verdict had no cause. The restart of the third coordinator then left no controller for 37 s.
- **Cause:** A coordinator was ready while its disk counter advanced, and it writes that counter through any server.
- **Fix:** It is not ready after five polls in which a counter has advanced while its own server was outside the quorum. No counter advances during an election or without a quorum, so those do not count.
- **Cost:** None known. A restart within the first 5 s is still unprotected.
- **Test:** `DiskStallsTest.reportsTheOwnDiskFromTheFifthPollOutsideTheQuorumUntilItRejoins`.
- **Second cause:** A tester, a model, saw the verdict stay healthy for 25 s. That repeats when the coordinator reaches no ZooKeeper port of either peer: the poll's own reads fail, so no poll counts, and `check-stop` permitted the stop of a second coordinator.
  A coordinator is now also not ready after 10 s without a completed poll (`DiskStallsTest.reportsTheOwnDiskAfterTenSecondsWithoutACompletedPoll`), and `check-stop` [asks each one](check-stop-permitted-a-last-copy.md).
